# Numbers that do not come back

## The problem

The Rust client finds a rounded number in a tagged, untagged or flattened part [by having the result serialize itself](313-floats-that-serde-copies.md). A float that the type does not serialize [escaped that](bugs/csharp-rounds-a-widened-float.md#in-floats-that-are-never-serialized).

A number that does not come back may have been ignored, read exactly into a field that is not written, or rounded. Only the last is wrong.

## The options

| option | what became of it |
|---|---|
| Decode again with a string for each such number, and refuse if the result differs | Not built. It refuses a sound `u64` that is not written back, such as a time that is read into a `Duration`. And it misses a hidden untagged enum that has a variant for strings, or a hidden flattened `Option`, since those give no error and the same result |
| Read the error's text, for the name of a float | Not built. An untagged enum and a flattened `Option` swallow that error |
| **Give the type bytes that are no text, and watch errors as they are made** | Chosen. Serde's copy makes its errors with the decoder's error type, so ours sees each complaint, and what the type wanted, even if it is then swallowed |

The older check stays before it. That one also sees a rounding by way of a `serde_json::Value`, where no float ever gets the bytes.

Numbers are counted in the whole reply, and not only in its copied parts. Otherwise a plain `u64` beside the enum, with the same number, would pass for the one that had been rounded.

## What it costs

This was not timed. A reply with no wide number in a copied part takes the same path as before.

| the copied part has | decodings beyond the first |
|---|---|
| wide numbers, which all come back | One, into a tree, to count them |
| some that the type ignores, as an old client does with a new field | One more |
| some that the type reads and does not write | One more for each that does not come back, since an error ends a decoding. A list of 1,000 is decoded 1,000 times. To serialize the field ends that |

## Whose complaint counts

At first any float's complaint counted. But an untagged enum tries variants that it drops, and under the bytes it goes on to some that it would never have reached. That [refused sound replies](bugs/csharp-rounds-a-widened-float.md#a-sound-reply-was-refused).

To take only the first complaint would still blame a dropped variant. To demand that the decoding fails would miss a flattened `Option`, and blame a float behind the chosen `u64`.

So the errors of a decoding without the bytes are noted too, which is one decoding more. Types that refuse the real number there are set aside. The first other complaint counts if it is a float's, and one of these holds:

- As many errors came before it as the plain decoding has in all. A variant is dropped only by an error, so this one was not.
- The decoding fails, so the result needs the number, and all that would have taken it are floats that round it.

Otherwise the reply is read, and [may be rounded](bugs/csharp-rounds-a-widened-float.md#what-is-left).
