# Nodes never reached an etcd with users that had lost its data

Found by an AI model that tested the system and had not written it.

An etcd with users was wiped, and set up again. No running node got in touch, so there was no rebuild, join or muster.
A token ends in the index of its login, and an etcd that has not come so far does not refuse it, but waits. The node replaced its token only after a refusal.

It now forgets the token after any call that gets no answer, and before each login. That costs one more login after each broken connection.

`a_client_logs_in_again_at_an_etcd_that_has_gone_back_to_before_its_login` shows it.
