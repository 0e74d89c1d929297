# Backups went through a proxy that nobody had chosen for them

Found by an AI model that tested the system and had not written it, by reading. The fix's author reproduced it.

## How it showed

A node was started with `HTTP_PROXY` set, as a machine may have it for its packages. A backup to an `http://` bucket went to that proxy.

## Cause

The HTTP library reads those variables unless it is told not to. Every other client of a node was.

## Fix

The bucket's is too.

## What it cost

A cluster that can reach its bucket only through a forward proxy now needs a gateway as its endpoint.

## Tests

`a_backup_goes_to_its_endpoint_whatever_proxy_the_environment_names` failed before the fix.

## Attempts to break it

An AI model that had not written the fix tried. It sent nothing to a mock proxy that `HTTP_PROXY`, `HTTPS_PROXY` and `ALL_PROXY` named, in both spellings, for the command and all three nodes. A backup of 1,119 objects to an `http://` bucket, its check and its restore all passed. No `https://` endpoint was tried.
