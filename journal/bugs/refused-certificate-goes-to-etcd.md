# `refused-certificate-goes-to-etcd`: a node showed etcd a certificate that it said it ignored

Found by an AI model that tested the system and had not written it.

## How it showed

A running node's certificate was replaced by an expired one, or by another authority's. It logged that it ignored the change, and lost etcd at once. After a minute its replicas were rebuilt elsewhere.
When `ca.pem` was replaced by another cluster's, its clients for etcd and for admin ports believed only that authority. The second carries the admin token.

## Cause

Three readers followed the same files, each by itself. Only that for the node's own ports checked them. The other two took whatever parsed.

## Fix

The node's three files are read once. Its clients get the texts that it has in use (`Certificate::reader`), so they cannot differ from it. We first thought of repeating the checks in each, but the admin client reads no certificate to check an authority against.
A separate `--etcd-cert-file` is not changed to if it is out of date. Its authority cannot be checked, since only etcd knows which it believes.

## What it cost

A good change reaches those two clients up to 2 s later.

## Test

`files_that_a_running_node_refuses_are_not_taken_up_by_its_clients` and `an_expired_certificate_for_etcd_is_not_changed_to_and_holds_up_no_new_authority` fail without the fix. The first case was run again, and passed.

## Attempts to break it

An AI model that had not written the fix renewed the certificates, the admin token and the authority of three running nodes as the manual says, with new keys and with restarts of etcd, and also renewed certificates that had already expired. After each of nine steps every node was in touch with etcd and saw the others as ready. A separate `--etcd-cert-file` was kept when an expired one was offered, and was renewed after it had run out. The finder's three cases, of an expired certificate, a foreign one and a foreign authority, passed.
