# Versions for builds that do not exist yet

Wire and store each had one number, which had to match exactly, so no change to either could have rolled through a cluster. The map had
none: an older node that registered would have parsed it, written it back, and so erased every field that it did not know. A map in a
shape that it could not parse, it would have set aside as damaged. And nothing stopped the bank from being started on Tidefall's folder.

Whatever a later release needs of *this* one has to be in it now. That is: stating ranges, a handshake that may grow, keeping unknown
fields, and refusing a newer format before parsing it.

## Two numbers, and two steps

A link can choose its version alone, because a packet dies with it. A log entry is written by one node and read by others, years later, so
the cluster chooses its format. One number covers the store, entries, books and map, since to an operator they answer one question: can I
go back?

Our first design wrote the new format as soon as every build in the map could read it. But a follower can get an entry before it gets the
map. Put the old build back on it while etcd is down, and its folder lets that build in, to find entries that it takes for damage. So
there is a second step, in which each node confirms that its folder would now refuse the old build.

The format rises by itself. A command to confirm it would keep the way back open for longer, but it is one more step to forget, and a node
that is left on the old build does the same.

## Unknown fields

Each struct of the map has a flattened field for what it does not know. The alternative was to merge with the raw document at each write,
which needs no discipline, but has to guess which elements of a list correspond, and to carry the raw text through `map.json` too. A test
supplies the discipline: it adds a field to every object of a real map, and expects all of them back.

## A task that only one build has

We could have listed each build's tasks in the map, and opened a task only when all nodes have it. It would then appear for all players
at one moment. But a renamed task would have neither name for the whole upgrade, one dead node would keep a task shut, and every task
would pay for a lookup. Instead, while builds are mixed, `unknown_task` becomes `unavailable`, which clients already take as "nothing
changed, try later". Only a task that has been rejected pays for that.

## Which game

A name that the game must declare would be left at its default. The program's file name changes with each release, in many shops. The
crate of the first task needs no code and seldom changes, and the refusal says which flag to pass if it has.
