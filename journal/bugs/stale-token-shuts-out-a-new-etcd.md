# Nodes never reached an etcd with users that had lost its data

Found by an AI model that tested the system and had not written it.

An etcd with users was wiped, and set up again. No running node got in touch, so there was no rebuild, join or muster.
A token ends in the index of its login, and an etcd that has not come so far does not refuse it, but waits. The node replaced its token only after a refusal.

It now forgets the token after any call that gets no answer, and before each login. That costs one more login after each broken connection.

`a_client_logs_in_again_at_an_etcd_that_has_gone_back_to_before_its_login` shows it.

## Attempts to break it

An AI model that had not written the fix tried. It restarted an etcd with users twice, put it back to an old copy, and then wiped it and left it without users, all under the same three nodes. Each time all three were in touch again within 4 s.
