# `door-shuts-on-bystanders`: a queue for one object has everybody refused

**Fixed.** Tasks were told `busy` needlessly.

A gateway lowers its limit when most answers are slow. In a storm most answers are the storm's, and its tasks then fill the limit. Now a player whose last answer was prompt is not held to it.
In an overload of everything, one slow answer or a cell's refusal ends that.

In `a_storm_that_is_refused_at_the_door_does_not_shut_it_to_those_who_are_answered_promptly`, 1,899 of about 3,000 bystanders' tasks were refused before, and none is now.
