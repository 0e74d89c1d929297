# Floats that serde copies

## The problem

Serde reads a tagged, untagged or flattened part into a buffer of its own, and later casts the buffer's numbers to whatever the type has. The Rust client's decoder refuses a number that a float would round, but is never told that a float is wanted there. So 1000000031 was read as 1e9 ([the bug](bugs/csharp-rounds-a-widened-float.md)).

## The options

| option | what became of it |
|---|---|
| Refuse every wide number in such a part | It refuses each `u64` timestamp and most `f64` in a tagged enum. Not built |
| Put a string in the number's place, and see whether the error names a float | It needs no more of the type, and sees a field that is never written. But the first error ends a decoding, so each wide number costs one: a tagged reply with 1,000 timestamps would be decoded 1,000 times. An untagged enum also tries variants that it then drops. Not built |
| Look at the processor's flag for an inexact cast | Rust promises nothing about that flag, and the type's own arithmetic sets it. Not built |
| Have the result serialize itself, and look for the rounding | **Chosen.** It is linear. It breaks programs whose types are only `Deserialize`, at compile time, and the cure is one derive |

The first plan was to refuse a result that has a noted number's rounding in it. That is wrong in the very release that widens a field with care: it sends `old: f32` and `new: f64`, and an old client, which ignores `new`, would refuse its own `old`.
To count the roundings that were sent is wrong the other way, when the ignored field is the narrow one. So a suspect is replaced by the next `f32`, and the value is decoded once more. If a rounding goes away, it came from that number.

## What it costs

Instructions for one decoding, by callgrind, in a release build, less the loop's 33. The struct has a string, two integers, two floats and a list of four.

| reply | before | the notes carried through the decoder | the notes kept by thread | and the wrappers inlined (chosen) |
|---|--:|--:|--:|--:|
| a bare `u64` | 74 | 116 | 92 | 100 |
| the struct | 2,126 | 2,225 | 2,151 | 2,040 |
| a list of 20 | 49,313 | 50,059 | 49,451 | 47,209 |
| the struct in a tagged enum, with small numbers | 4,547 | 4,914 | 4,733 | 4,686 |
| the same, with a wide `u64` and `f64` | 4,572 | 6,152 | 6,020 | 6,002 |

A pointer in each wrapper was [the first design](313-notes-through-the-decoder.patch), and looked free. It cost plain structs up to 5%. The last column also returns early in another way, which costs a bare number 8 instructions and reads better.
`serde_json::Value` takes whatever comes, so it pays as a tagged enum does.
