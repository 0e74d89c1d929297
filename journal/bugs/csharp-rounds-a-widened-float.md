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

TypeScript has no narrow float, and reads large integers as `bigint`. The Rust client reads into the program's own type by serde's rules, under which an `f32` takes any number and rounds it. That is unchanged: its manual does not promise otherwise, and a program that asks for an `f64` as an `f32` on purpose would break.
It has no generated types that could tell the two apart. `known_bug_a_number_that_an_f32_cannot_hold_is_a_bad_reply` is expected to fail.

## Tests

"a number that its float cannot hold is of the wrong type" failed without the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reran the first case, in which both numbers are now errors. It then had a node return 1,000 floats, random but for NaN, both zeros and other edges, as `f32` and as `f64`. A client with `f32` types read all exactly, and refused all 995 doubles that were one step from a float. That was on .NET, and not on Mono.
