# Where the time goes on twelve and forty servers

## The questions

1. With merged writes and an early spread, do forty servers commit 800,000 tasks a second with default settings? What gives out?
2. Do storms, a kill, a silence, a lost zone, a power cut, growth and a backup leave a loaded world of that size right?

Twelve servers cannot say, since a server's packets grow with the number of its peers.
