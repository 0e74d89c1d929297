# `options-at-their-extremes`: a client fails when it is told to wait for ever, or not at all

**Fixed.** Nothing was lost.

| client | option | what happened | now |
|---|---|---|---|
| TypeScript | `openTimeoutMs` or `silenceMs` of `Infinity`, or over 24 days | `setTimeout` took it for 1 ms, so `connect` or each move failed at once | cut to 24 days |
| TypeScript | `silenceMs: 0` | each move was given up before its node could answer | 500 at least |
| TypeScript | `NaN`, a negative wait, `maxBacklog: 0`, a `movesTo` that is no URL | taken in silence | refused by name |
| TypeScript | `WebSocket: undefined` on Node | it replaced the default | the default |
| Rust | `Duration::MAX` in `Timeouts` | a panic on overflow | cut to a day |
| Rust | zero in `Timeouts` | it left each node as it dialed it, without a pause | 250 ms for a wait, and 1 ms for a pause |

Each client now settles its options in one place, and all its timers go through one function.

**What is left.** The Rust client's wait for a connection does not double, so that it passes dead nodes quickly. On a link whose handshake takes longer than `silence`, 2 s by default, raise that.

## Tests

The transcripts "the longest waits do not overflow" and "with no patience for silence, a node still has time to answer", which failed in both clients, `a_client_plays_with_every_wait_at_either_extreme`,
"the real timers take waits without end" and "an option that makes no sense is refused".
