# buffer-as-object: the TypeScript client sent Node's `Buffer` as an object

## How it showed

A review of fc20509 suspected it from reading, and a test confirmed it: a `Buffer` in a task's arguments went as `{"type":"Buffer","data":[...]}`, and any other `Uint8Array` as an array.

## Cause

`JSON.stringify` calls a value's `toJSON` before the client looks at it, and `Buffer` has one.

## Fix

The client looks at the value as it was.

## What it cost

Nothing.

## Tests

"bytes are sent as an array", in `clients/typescript/test/json.test.ts`, which failed before the fix.

## Attempts to break it

By reading only: the check is on the holder's own field, so it covers a `Buffer` at the top and in arrays too. The client's tests, the page's and the console's pass, with those in a browser.
