# An etcd with users, and later versions of etcd

## The problem

A studio's etcd often has users. Nodes then lost it, with `user name is empty`, and a password in the address gave `invalid auth token`. The tests had only ever run on etcd 3.4.

## Options

| option | verdict |
|---|---|
| The user is the common name of the node's certificate | etcd's JSON gateway cannot pass that on, and refuses such a certificate once there are users |
| A password in the address | It would be in log lines and in `ps`. It is now refused, without being shown |
| Log in at each new lease | A login costs etcd a bcrypt, and a token can expire within a lease. A node with a password could not start before etcd has users |
| **Log in when a call is refused for its token, and send it again** | Chosen. One path covers the first call, an expired token, a restart of etcd, a new password, and users that are brought in under running nodes |

The password is in `--etcd-login-file`, which is read and followed like every other file of secrets. It is etcd's to judge, so no strength is demanded.

## A trap

A watch with a bad token is refused *inside* the stream, and the stream stays open. The node would have heard of no map for 30 s. It now takes that line for news, and the read that follows logs in.

## Versions

The tests in `control/src/etcd/tests` pass on etcd 3.4.23, 3.5.21 and 3.6.18: copies of one member and of three, an election, `snapshot restore`, and users. So the sign of a restore holds in all three. Those of `testing/cluster` about etcd and `recover` pass on 3.6.18.
Set `UNZONED_ETCD_BIN` to run them on another version. They restore with the `etcdutl` beside it, or else with `etcdctl`.

`make test` still runs only the distribution's etcd. JWT tokens were not tried. Users together with `--client-cert-auth` were tried only with `curl`, on 3.6.18: a certificate with a common name is refused, and one without can log in.
