# `trace-with-a-bom`: the load generator refused a trace that an editor had saved

Found by an AI model that tested the system and had not written it.

## How it showed

A trace that began with a byte-order mark was refused, with the advice that its first line must describe the world. It did.

## Cause

The mark was given to the parser of JSON.

## Fix

It is passed over.

## What it cost

Nothing.

## Test

`a_trace_may_have_a_byte_order_mark_and_crlf` fails without the fix.

## Attempts to break it

An AI model that had not written the fix played a trace of 1,244 tasks on a real node: plain, with the mark, with the mark and CRLF, and with a second mark in the middle. All four runs passed their checks. A file of only the mark, and one in UTF-16, were refused with an error.
