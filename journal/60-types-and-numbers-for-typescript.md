# Types and numbers for TypeScript

## Where the types come from

A client wants the types of a game's arguments, replies, views and messages. A game that has no such client
should not have to derive anything. We weighed three libraries, and tried only the last.

| library | asks of the author | why not |
|---|---|---|
| `serde-reflection` | nothing | It learns a type by pretending to decode it. Replies are only `Serialize`, and a `Ref` is read with `deserialize_any`, as are tagged and flattened types. |
| `ts-rs` | a derive | One type serves both directions, but a field with a default is optional going in and always there coming out. |
| `schemars` | a derive | Chosen. It reads serde's attributes, keeps doc comments, and has a schema for each direction. We had to write the printer. |

The derive is optional. `#[task]` knows the concrete types, so it can use a schema where there is one and write
`unknown` where there is none. The prelude exports the crate by its own name, which is where the derive looks for it,
so a game adds no dependency. All of this runs only in the `types` command, and a task pays nothing.

The trick does not work in a generic function, and `Game::watch` is one. A bound would have made every game derive
for every view, so a view that is not the whole object is named once more, with `.describe`. That is a wart.

Tidefall built its replies from pairs of names and values, which no tool can give a type. They are now structs that
encode to the same bytes.

## 64-bit integers

`JSON.parse` rounds above 2^53 without a word. The choices were to make every `u64` a `bigint`, which needs the schema
at run time; to call them all `number`, which is false; or to give a `number` when that is exact and say
`number | bigint` in the type. We took the last.

The client speaks JSON, so a browser needs no dependency and the frames can be read in its tools. A frame without a
run of 16 digits goes straight to `JSON.parse`. For a reply to `strike`, in Node 20 on a busy machine:

| | µs a frame |
|---|--:|
| `JSON.parse` alone | 1.4 to 1.5 |
| ours | 1.7 to 2.2 |
| ours, with a large integer in it | 12 |

Sending has the same trap. `2 ** 60` prints as `1152921504606847000`, a valid and wrong integer. We send it as a float,
which an integer parameter rejects.

## A browser cannot ping

The Rust client tells a slow node from a frozen one by WebSocket pings ([32](32-leaving-a-node.md)), and a page cannot
send those. A timeout on answers would do for tasks, but a page that only watches would never learn that its node
had frozen. So the protocol has gained `ping` and `pong`.

A frame that a node cannot read is never answered, and would hold up all later tasks. The client therefore rejects such
a task before it has a number. The likeliest is chat that was cut in the middle of an emoji.
