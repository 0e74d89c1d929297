# Twelve servers

## The questions

1. On twelve servers of 8 cores, does spread `peak` hold 120,000 tasks a second with nobody refused after 5 s, and a p99 of at most twice [the floor's](155-the-floor.md)?
2. Does it commit no less when it is offered 240,000?
3. With 92b0118b the round trip between such servers rose from 5 ms to 20 as they sent more. Is that our queues, or the network?

One machine cannot answer them. Its 32 cores are full at about 170,000 a second, its nodes share one disk, and its round trip [stayed under 7 ms](360-what-a-task-costs-outside-its-leader.md#the-stretches-of-a-round-trip) even in an overload.
The first two name twelve servers, so that is the smallest cluster, and the third needs no cluster of its own.
