# A game with an outside service lost some of its players' connections

Each node closed one connection in *gateways* + 1 right after the WebSocket upgrade, without a message. With one gateway that was every other one. It needed no fault.
No answer was wrong, and nobody got in without a token. It came with 6ff43972, and was never released.

**Cause.** Such a game's node has one more gateway, for its own sessions. The listener dealt connections to all of the router's mailboxes in turn, that one's too, which drops them unread.

**Cure.** Since bc587715, the listener is given only the players' gateways.

**Why it was missed.** Our clients and the check's players connect again in silence. Two of the three runs with outside calls passed all the same. [The third](../254-the-check-after-the-last-fixes.md) failed only because one kind of login happened never to be answered.

**Test.** The independent check's stage `every_login` logs in forty times at each node, with no second try. On ad20665f, 20 of each 40 were closed, and none in a game without a service. After the cure, all were answered.
