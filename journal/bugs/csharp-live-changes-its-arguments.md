# csharp-live-changes-its-arguments: a live query got other arguments than the same task

**Fixed.** It was found in 0.4 by a model that had not written the code. It was a small wrong answer.

## How it showed

For an untagged `enum Limit { Count(u64), Share(f64) }`, the C# client's `1.0` reached a task as `Share(1.0)`, and a live query as `Count(1)`.
A map with integer keys was `bad_arguments` from C# and from Rust, an infinite float made C# send a key that was no JSON, and Rust turned the `f32` 7.038531e-26 into its neighbour.

## Cause

Those two clients send a task's arguments as MessagePack, but a live query's are in its key, as JSON. C# printed a whole float without a fraction, and neither had a way to say what JSON cannot.

## Fix

C# prints `1.0`. Arguments that JSON would change go as `{"$msgpack": [bytes...]}`, which is how replies have always gone, and the node reads that form too. So a query gets what the task would.
To have `types` warn of such arguments was proposed, but that would have left methods that can never work.

The TypeScript client needed no change. It writes tasks and keys with the same function, so both get the same.

## Cost

Such a key takes about four bytes for each of the arguments', and has 512 like any other. C#'s `Value.ToString()` prints a whole float as `1.0` too.

## Tests

`a_live_query_gets_the_arguments_that_a_task_would_though_json_cannot_say_them`, in `crates/unzoned/tests/kit/live.rs`, and two in `clients/csharp/test/`: one of the key, and one with a node.
