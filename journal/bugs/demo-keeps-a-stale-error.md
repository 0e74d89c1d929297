# `demo-keeps-a-stale-error`: the demo says that it is looking for a node while it has one

**Fixed.** Only the page's text was wrong.

Kill n1 and reload. The page tried n1, wrote "Looking for a node", and connected to n2. It wrote over that only when it had lost an earlier node. One failed request to the demo's host left "The demo has ended" for good in the same way.

The line is now drawn from the present state, so a trouble is told only while it lasts. The browser test opens a page while n1 is dead, and failed before.
