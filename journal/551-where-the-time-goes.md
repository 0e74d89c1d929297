# Where the time goes on twelve and forty servers

## The questions

1. With default settings, do twelve servers hold 240,000 tasks a second, and forty 800,000? If not, what do they hold, and where does the time go?
2. Offered twice what they can serve, do they commit no less?
3. Do storms and faults still leave a loaded world of forty servers right, after the last changes?

One machine has neither the cores nor a network, and the targets name these sizes.
