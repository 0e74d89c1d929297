# One suite for three clients

**The problem.** Each client had tests of its own, in its own words. A third would have made three opinions of the protocol, and a change such as the takeover has to reach all of them.

| option | result |
|---|---|
| One mock node on real sockets, and a puppet program for each client | Not built. It would cover the sockets too, but time would be real. "Nothing happens for 10 s" would take 10 s, and a busy machine would fail it |
| **Text files, and a runner in each language with mock sockets and a clock that it moves** | Chosen. Each runner is 150 to 250 lines, and a run takes about a second. Sockets are left to the tests on real clusters |

The clients check on a node in different ways, Rust with WebSocket pings and the others with messages. So pings that are sent while the clock moves are answered and not compared, and a wait is given as a range.
The Rust runner drives `Session`, so it does not cover the choice of a node, or the driver's list of callers. `tests/sockets.rs` does. The Rust client has no token function, and skips that file.

Writing them down showed one difference that nobody had chosen: after a refused watch, TypeScript sent `unwatch`, and Rust did not. Now none does.

## Takeovers

`superseded` used to say nothing of who had resumed. So each client kept an allowance of four stray resumes for each connection that it had lost, and resumed again until that was spent.
After a few lost connections it would try many times to take a session back from another device. Now the error has the highest number, and the allowance is deleted:

| the client is | it resumes again if |
|---|---|
| open | `highest` is no more than its own last number |
| logging in | `highest` is below the number that it has just sent |
| taking over, and not yet let in | always, at `highest` + 2^20, unless that would overflow |

A takeover goes above another's number only until it is first let in. So two programs that both take a session over do not fight: the later has it.
It acknowledges all that the other device had finished, whose answers are then forgotten.
