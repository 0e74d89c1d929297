# What the rented network charges

## The question

On [forty servers](451-forty-servers.md) the network gave out first. It is a tunnel that runs on the servers' own cores. Does it charge for packets or for bytes, and is its limit for each server, each pair or one thread?
One machine has no such network. Eight servers are enough to compare one peer with several.

A second question followed, for twelve servers: do the loaders give out first, and what does merging writes gain on that network?
