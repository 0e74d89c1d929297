# `follower-loses-a-moved-node`: no cut was stored once the node that the command was given had another address

Found by a model that had not written the code.

## How it showed

`backup --follow --cluster ADDRESS` ran, and that node came back at another admin address. Once it led a cell, the command said for ever that the cell was out of reach.

## Cause

A command preferred the address that it was given to the map's, for as long as it ran.

## Fix

Whenever a command looks for a newer map, it asks each node where that last answered, and otherwise at the other of the two addresses (`node/src/remote.rs`). The question names the node, since another may have got its address.
To go by changes of the map alone would miss a node that announces a host name, and was given by an IP address. The addresses in a local cluster's folder are never doubted.

## What it cost

A silent node whose address was given costs two timeouts of 2 s in each such round, and not one. A command that knows of no living node's address still finds nothing.

## Test

`a_follower_finds_the_node_that_it_was_given_at_its_new_address` failed without the fix.
