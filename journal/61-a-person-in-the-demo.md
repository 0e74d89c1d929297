# A person in the demo

`make demo` ends its run with a check that replays every task. A person's strike would be a write that no simulated
player made, which is just what the check exists to catch.

| choice | cost |
|---|---|
| Excuse unseen writes | Weakens the check for every run. |
| Have the page report its history | A closed tab loses a part of it, and a run must end when the person does. |
| Two worlds, one after the other | The person's own play is not replayed. Chosen. |

The checked run is as it was. Then a second, small world starts, and its address is printed. The browser's test makes
up for some of the loss: it counts the xp of orders given across a kill, and audits the world afterwards.

The second world has its own simulated players. Those of `tidefall-load` are made to be a load: each jumps to a random
spot more than once a second, and never strikes an account that is not one of theirs. The 66 here sail, chat, outbid
the person and fire on them, through the TypeScript client, so that every kill also moves a third of them.

A sector knows how many ships it has, but not which. The page watches all 78 that may be at sea, and draws those that
are in its sector. With the lots, the bosses and its own purse and pack, that is 103 of the 256 watches that a connection
may have. A larger game would keep a list in the sector.

Killing the page's own node five times in a row, the session went on at another after 50, 54, 66, 103 and 128 ms. In three runs
of the test it took 69, 557 and 696 ms. With two nodes dead, seven orders waited, and earned seven xp once the nodes were back.

The first screenshot had ships piled on each other and on the monster, since the game has no collisions. The page now
keeps them apart, for looks only.
