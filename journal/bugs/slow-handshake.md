# `slow-handshake`: a node that takes over a second to shake hands is never reached

**Fixed.** Nothing was lost, but an overloaded machine could stay cut off.

Both ends gave a call one second. The caller then began again, which added to the load. Now one call at a time is given 20 s, beside the quick ones.

The test is `a_node_that_takes_seconds_over_every_handshake_is_reached`.
