# Strangers' arithmetic stays off the gateway's thread

A gateway's thread serves thousands of players, and anybody can make a node check a signature or shake hands. We sent 2,000 forged
logins of each kind, one at a time, and read each thread's processor time. The machine was very busy, and one at a time means that
nothing shares a wake-up, so take these as upper bounds.

| µs for a forged login | greeter | gateway |
|---|--:|--:|
| HS256 | 89 | 78 |
| EdDSA | 136 | 65 |
| RS256 | 239 | 98 |
| ES256 | 376 | 70 |
| HS256 over TLS | 552 to 581 | 170 to 181 |

So signatures and handshakes go to the greeter, and the gateway hears a verdict. What is left to the gateway is the cost of any
connection, which the limits for each address bound. A budget for signatures on the gateway's thread would have been less code, but
a failover needs thousands of them at once, just when that thread is busiest.

Waiting for a verdict opened a gap. A `listen` that followed `open` at once took its account from the connection, which had none yet.
Development tokens are judged on the spot, so no test with them could see it. We found it by reading, and a test with a signed token
now covers it.

## The first handshakes took 1.6 ms

We guessed that the busy machine was to blame. `perf` showed 40% in generic modular multiplication: rustls's `ring` provider puts
P-384 first among its key exchanges. Without it a login over TLS costs the greeter 0.56 ms, and 3,000 players connect in 0.9 to 1.4 s
instead of 3.2 to 3.5 s (0.3 to 0.5 s without TLS). What TLS adds to a task was lost in that machine's noise.

## Libraries

- `jsonwebtoken` 9 uses `ring`, which we have anyway. But its later changelog lists fixes for claims of the wrong type, so we took
  version 12 with the RustCrypto back end. Only public RSA keys are ever loaded.
- rustls has deprecated its `ring` provider, for having no post-quantum key exchange. We keep it, because it is small and builds
  with a C compiler alone. The provider is named in two places.

## Limits

Behind a proxy every player has one address, and so has a load generator. A default that broke both would be switched off by
everybody, so private addresses are exempt. An account's sessions across the cluster would need an object for each account, written
at every login. Games that want that have hooks. Each node only counts the account's connections, and paces its logins.

## An operator's account

At first the operator `ann` and the player `ann` were one account, and the documents warned of it. A player who chose a member of staff's name got that
person's messages and channels. A separate inbox alone would not have done, since handlers send to `tx.caller()` and name objects after it. So the account
itself is now `operator#ann`, and no player's name can have a `#`.
