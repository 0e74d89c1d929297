# `bucket-follows-redirects`: a bucket's redirect took the session token to another host

Found by an AI model that tested the system and had not written it.

## How it showed

A bucket's endpoint answered with a redirect. Listings, reads and deletions followed it to another server, with `x-amz-security-token` and without the signature. The backup itself failed openly.

## Cause

The bucket's client had its library's default, which follows ten redirects. So had the three places that built a client for etcd, which sends a password in a body. The clients for services and admin ports already followed none.

## Fix

None of them follows a redirect, and etcd's clients are begun in one place.

## What it cost

An endpoint of etcd that only redirects must be replaced by its target.

## Test

`a_redirect_is_not_followed`, for the bucket and for etcd, fails without the fix. The first case was run again, and passed.

## Attempts to break it

An AI model that had not written the fix ran the finder's case with the statuses 301, 302, 303, 307 and 308, and the other server got no request. A node whose etcd answered only with those, with and without a file for its login, followed none of 53 redirects. The client for an etcd with TLS was only read.
