# `none-key-ends-the-pages`: a page that ended on a key of `None` looked like the last

Found by an AI model that tested the system and had not written it, by reading.

## How it showed

A map had ten keys of the type `Option<u8>`. Read one to a page, with each page encoded as for a client, it gave only the first.

## Cause

`Page::next` is an `Option` of the key, and `Some(None)` is encoded just as `None` is.

## Fix

Only the last page may end on a key that is encoded as nil (`collections/mod.rs`). Any other has one entry fewer, or two where one was asked for. Another form of cursor would have broken clients.

## What it cost

That one page is read twice.

## Test

`a_client_that_turns_pages_gets_past_a_key_that_is_none` failed before the fix.

## Attempts to break it

An AI model that had not written the fix tried. It was tried by turning pages from a client 450 times, through a `Map`, and a `SortedMap` and a `RankedMap` in both directions. They had 1 to 41 keys and values of up to 16,000 bytes, with limits from 1 to 5,000. Every key came exactly once.
