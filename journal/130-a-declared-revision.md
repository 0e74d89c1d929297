# A declared revision, a stamp, and one comparison

## The problem

Six open bugs were about changing types. Three of them lost data or gave a wrong answer: [untagged-falls-through](bugs/untagged-falls-through.md),
[converted-by-hand](bugs/converted-by-hand.md) and [loss-offset-by-a-gain](bugs/loss-offset-by-a-gain.md). Each round of fixes had added a way to
infer what a type does out of our sight, by giving it altered values. `schema/` had grown to 3,736 lines, and each fix met a new counter-example.

No inference can end that. A conversion that drops a key on purpose and one that drops a newer build's key do the same to the same bytes.
Only the developer knows which build is the newer.

## Options

| option | verdict |
|---|---|
| Number each build as it is deployed | A revert gives old types the newest number, so they drop fields in silence. |
| Store a fingerprint of the type | It says "different", never "older". Serde cannot trace tagged or untagged enums. |
| One build at a time | After a rollback, the old build still meets newer data. |
| One comparison, with no stamp | Tried. It refuses some builds' own writes, and a newer build has no way to end a refusal. |
| A stamp, and compare only the parts that serde hides | Tried: 1,464 lines. It leaves `converted-by-hand` open, since a conversion from a typed map hides nothing from serde. |
| **A stamp with a declared revision, and compare the whole value** | Built. |

## What was built

A build reads its own values, a lower revision's and format 6's as its types have it. For any other it encodes what it has read. If that is not
the stored bytes, everything stored must be within it (`schema/within.rs`), or the read is `outdated`. `schema/` has under 1,600 lines.

Comparing the whole value would have refused three changes that plain structs have always allowed. So the reader notes what each plain struct and
enum did with each stored name, and the comparison allows just these:

- A name that a struct passed over is kept, or freezes the field around it, as before.
- A name that it knows and does not write is an alias, if its value is within an entry that is written and was not stored.
- Or it was left out by `skip_serializing_if`, if its value is `None`, zero or empty.

The alias rule has a gap that we know of. It passes if a lossy conversion sits under an alias, and an added field's default happens to hold all of the stored value.
Serde does not say which field an alias belongs to. The value is then still in the object, under the other name.

**The stamp** is 11 bytes, in front of the value: version, revision, and 32 bits of the program's hash. A marker that MessagePack never uses would have made it 7, but
stored values would no longer be MessagePack. Behind the value it would have spared every plain reader a change, but a player's string in format 6 could end like one.
It is the same at each write, so a delta does not grow. It does not count towards a value's limit, or an object of exactly 1 MiB could not be written again.

**A write that keeps unknown fields** cannot simply take the writer's stamp, or a revision in between would trust it. Our first design kept the stored stamp. That is right only if
the stored revision is higher. With equal revisions, the first build would take the second's additions for its own, so such a value gets a build that nobody has. With a lower one, a
rollback would do the same, so it gets the writer's.

## What it costs

- An older build can no longer read a value whose tagged, untagged or flattened part has gained a field. Before, it could often read it and not change it.
- A game whose values change as they are read must raise its revision at each release.
- Format 6 is never compared, so that every world opens. A field that 4caf4877 was keeping frozen inside a tagged enum is dropped by the next write.

## Tests

81 of 235 handler tests failed at first. Ten were expected failures that no longer failed in the same way. The rest met a new refusal or another code, counted passes, or
read the stored bytes. Most were counter-examples to one step of the inference, which now all meet the same refusal. They made way for `revisions.rs`, which has a case of each family,
and asks three things of it: that the same revision refuses it, that a higher one reads it, and that format 6 is read. The property tests that six builds and four builds neither misread
nor spoil each other's values stay, and allow refusals only between builds.
