# `page-of-long-keys-is-no-reply`: a page with long keys was too large to return

Found by an AI model that tested the system and had not written it.

## How it showed

With keys of 300 bytes and a limit of 1,000, a task that returned a `Page` was always `too_large`.

## Cause

A page counted only its values' bytes. A thousand keys may have 512,000.

## Fix

A page also ends before its keys and values together come to more than 248 KiB.

To count keys against the 128 KiB of values would be simpler. But it would shorten pages that fit today, and that the manual has promised.

## What it cost

Each key of a page is encoded once more, to measure it. A handler that reads such a page without returning it now needs more pages too.

## Test

`every_page_fits_in_a_reply_however_long_its_keys_are` failed before the fix. Its first version passed, because the test's world does not encode replies.

## Attempts to break it

An AI model that had not written the fix reran the first case, which now commits. It then paged through nine maps of 2,500 keys of 100 to 509 bytes, with four limits. All 147 pages were returned, with every key once and in order. It did not try large values or reversed pages.
