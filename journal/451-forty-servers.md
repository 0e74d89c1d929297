# Forty servers

## The questions

Since [the last runs on twelve](450-cells-for-each-server.md), half as many tasks wait for another cell, fewer households move, and load alone should get no node shunned.

1. Do twelve servers now hold 240,000 tasks a second, with one cell each or two, and with the default placement?
2. Do forty hold 800,000? If not, what do they hold, and what gives out? How far does the rate for each server fall from twelve to forty?
3. Offered twice that, do they commit no less?
4. How soon is the tick back when one of them is killed?

One machine is full at a quarter of that load, and has no network. The second question names forty servers, and the first uses parts of the same cluster.
