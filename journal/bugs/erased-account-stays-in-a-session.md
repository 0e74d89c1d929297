# An erased account's request stayed in a node's own session

Found by an AI model that tested the system and had not written it.

## How it showed

Nodes were restarted in turn while one tried a player's call. The call ended, and the account was erased. A backup 16 s later had the whole request.

## Cause

The request was the reply to `$claim_call`. A session stores a reply until it is acknowledged, and that of a node which has stopped stays for an hour.

## Fix

The node gets the request with its hint, in memory. The claim names the call and its idempotency key, and the reply is only the try's number. Nothing is sent before that reply, as before.
Ending such sessions sooner would only have made the time shorter. [A reader's session](erased-event-stays-in-a-readers-session.md) has the same fault, which is still open.

## What it cost

A node holds the requests that wait for a service: 32 MiB at most, besides those on their way to that queue.

## Tests

`a_call_that_is_cancelled_during_a_try_leaves_nothing_of_an_erased_account_in_the_nodes_session` fails with the request put back into the reply. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix had 202 accounts make 606 calls that held their names, to a slow service that echoed each request and failed two tries in three. It erased 151 of the accounts, and killed and restarted nodes seven times meanwhile. A backup 16 s after the erasures had ended had none of their names.
