# A certificate names a cluster, and the map knows who signs

## What a certificate says

It could name the node's host, the node, or the cluster. Hosts change. A name for each node would protect nothing, since any member may
write anything, and it would rule out one certificate for a whole StatefulSet. An authority alone is too little: a company has one, and
signs for everything with it. So a certificate names the cluster, as a DNS name that nobody looks up, which any authority's tools can issue.

## Refusing links is not enough

A node with another cluster's three files passes its own checks. If etcd lets it in, it registers, counts as alive, and is given replicas
that can never be built. It could try a handshake before it registers, but founders do not serve their peer ports yet, and silence proves
nothing. So each node writes in the map who signed its certificate and whom it believes, and a newcomer judges itself by that.

The rule has to let authorities change. While nodes run, a newcomer must be able to talk to one of them. While none does, it must still
believe whoever signed for the cluster before. So a lost `ca.key` is no disaster, and a wrong node that starts first does not take over.

## Tokens for the admin port

Client certificates would have needed no second kind of secret, but they are a misery in a browser. A login page needs cookies and sessions.
A token as a bearer or as a password works in `curl`, Prometheus and every browser. A browser then sends it on behalf of any page, and a port
on loopback needs none at all. So the guard also reads `Sec-Fetch-Site`, `Origin` and `Host`, and a test has Chromium try each trick.

## Strangers

The peer port used to stop accepting at 1,024 handshakes, so whoever stalled that many kept nodes out. Now the newcomer gets in and a
stranger goes, and the arithmetic is on a thread of its own. We sent about 11,000 half handshakes in 12 s to each of one node's peer and
admin ports. Meanwhile `/readyz` answered in under 1 ms, and another node was killed and was ready again 0.6 s after it was started.

## What went wrong

- Turning on TLS in `reqwest` without naming a provider made every plain client in the program panic, etcd's too. Features are shared.
- A caller that hung up before its first byte was logged as one without TLS.
- A test made a certificate that was good for 86 ms, and expected a node to refuse it. Certificates count in whole seconds, so once the node
  rightly started. The test now waits for the clock.

## The cost

`bench/tls.sh 3 --scenario peak --players 1000 --seconds 10`, three rounds at 5,000 tasks a second, on a machine with more work than
cores. The servers' processor time for a task was 646 to 877 µs without TLS, 480 to 574 with it for players, and 581 to 799 with it
everywhere. That says nothing of TLS: the load generator had one thread, fell up to 8 ms behind when it had to encrypt, and so sent
larger batches. [On a quiet machine](157-figures-of-many-small-cells.md#changing-the-cluster), with eight threads, it cost about 5% for players and 8% in all.
