# `image-cannot-reach-a-bucket`: the container image had no certificate authorities

Found by an AI model that tested the system and had not written it.

## How it showed

On a machine without any, every backup to a bucket fails with `No CA certificates were loaded from the system`, even over `http://`. Calls to `https://` services would fail too.
The tester emulated that with an empty folder of authorities. No image has been built or run.

## Cause

`deploy/Dockerfile` ends in Debian's slim image, which has none.

## Fix

The image takes the bundle of the stage that builds it.

## What it cost

About 200 KB. The authorities are as old as the image.

## Test

`test_the_image_has_certificate_authorities` only reads the Dockerfile, since CI cannot build an image.
