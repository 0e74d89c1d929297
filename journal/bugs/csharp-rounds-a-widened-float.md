# `csharp-rounds-a-widened-float`: C# rounded a number that did not fit its `float`

Found by an AI model that tested the system and had not written it.

## How it showed

After a reply was widened from `f32` to `f64`, a client with the old types read 1000000031 as 1e9, and 1e39 as infinity. The README says that a number that does not fit is an error.

## Cause

Generated code cast a `double` to `float`. `Reader.Double` also rounded integers beyond 2^53.

## Fix

`Reader.Single` and `Reader.Double` take only what they hold exactly, as stored objects do. Anything else is a `WrongTypeException`. A program's own cast of a `Value` to `double` still rounds.

## What it cost

The package must be updated and the types generated again. A client with an `f32` then fails on most values of a field that is widened to `f64`, such as 0.1.

## The other clients

TypeScript has no narrow float, and reads large integers as `bigint`.

The Rust client read by serde's rules, under which a float takes any number and rounds it. Replies, watches, looks and messages now pass through `crates/client/src/exact/`, and such a number is `BadReply`.
An `f32` takes what it holds exactly, and also what JSON writes for an `f32`. The rule of C# alone would be wrong here: over JSON, a game's own `f32` of 0.1 arrives as the `f64` 0.1.

A program that asked for an `f64` as an `f32` on purpose now gets errors, once it is built with this client. It must read an `f64` and cast it. No manual offered that rounding, and the client cannot tell it from a reply that was widened.

## In parts that serde copies

In 92b0118b, a float in a tagged or untagged enum or a flattened struct still rounded in Rust. Serde copies such a part, and casts its numbers without asking the decoder.

The client now notes the numbers there that an `f32` would round. If there are any, the result serializes itself, and a float that has come from rounding one is `BadReply`.
So a type that is decoded must be `Serialize` too, which breaks programs at compile time. [313](../313-floats-that-serde-copies.md) has the other options and the costs.

## In floats that are never serialized

In ac1c0aa7, a float in such a part still rounded if its type did not serialize it as that float, as with `skip_serializing`, or a `from` without its `into`.

Now each such number that does not come back is replaced by bytes that no number takes, and the value is decoded again. The type's complaint names what it wanted there. If that is a float which would round the number, it is `BadReply`. [745](../745-numbers-that-do-not-come-back.md) has the options and the costs.

A type that takes the exact number and rounds it in its own code, with `as` or by way of a `serde_json::Value`, is refused only if it serializes the rounding.

Over JSON, 7.038531e-26 is refused there, where serde's cast gave the next `f32`. It is [the one](one-f32-is-refused-over-json.md) whose digits round twice.

## A sound reply was refused

A model that had not written that fix had a node return `{gold: 20000001, best: 20000001}`. A client that ignored `best`, and read `gold` into an untagged enum of a `u64` and an `f32`, got `BadReply`. 0.4 had read it. The bytes made the `u64` fail, and the complaint of the next variant was taken for proof. So was that of a variant which is tried and dropped.

Now a complaint counts only if it surely comes from the variant that was chosen: [745](../745-numbers-that-do-not-come-back.md#whose-complaint-counts). `a_float_in_a_variant_that_is_not_chosen_refuses_no_number` failed before, and `a_hidden_float_rounds_no_number_in_a_variant_that_is_chosen` holds the other side.

## What is left

Where that cannot be told, the number is rounded as in 0.4. It takes a float that is not serialized, in an untagged enum or a flattened `Option`, and a variant that is dropped later in the same reply. `known_bug_a_hidden_float_rounds_no_number_in_a_list_of_untagged_enums` shows it.

## Tests

"a number that its float cannot hold is of the wrong type" failed without the fix. The case that first showed it now passes.
In Rust, `a_number_that_an_f32_cannot_hold_is_a_bad_reply` and `an_integer_that_an_f64_cannot_hold_is_a_bad_reply` fail without the fix, and `an_f32_is_read_though_it_has_come_as_json` tries 100,000 floats.
`a_number_that_an_f32_in_a_tagged_enum_cannot_hold_is_a_bad_reply`, `no_float_rounds_in_any_part_that_serde_copies` and two more fail without the check of copied parts.
`a_copied_f32_that_is_never_serialized_rounds_no_number` was an expected failure. It and `no_float_rounds_in_a_copied_part_that_is_hidden_as_a_whole` fail without the second decoding, and `all_that_fits_a_copied_part_is_read_though_it_is_never_serialized` holds the other side.

## Attempts to break it

An AI model that had not written the fix reran the first case, in which both numbers are now errors. It then had a node return 1,000 floats, random but for NaN, both zeros and other edges, as `f32` and as `f64`. A client with `f32` types read all exactly, and refused all 995 doubles that were one step from a float. That was on .NET, and not on Mono.

An AI model that had not written the fix had the Rust client read 320,234 values from a real node, as JSON and as MessagePack, among them floats in enums, options and maps. All were read exactly, but one: over JSON the `f32` 7.038531e-26 is refused, since its digits round to the next `f32` by way of an `f64`. Six numbers that do not fit were refused in both encodings.
