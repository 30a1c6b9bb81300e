# Certificates that no clock can break

## The problem

Two things pull on TLS. Each of 52,000 machines opens its own connection inside a budget of 3 ms of CPU a backup.
And wrong clocks must never stop a restore, while X.509 judges every certificate by the local clock: one node that is ten years
fast would refuse every client, and one that is slow would issue certificates that have already expired.

## The handshake

`BenchmarkHandshake` runs both ends on one core, with Ed25519 certificates. Three runs each, on a shared 32-core AMD EPYC:

| Key exchange | CPU for both ends | Allocated |
| --- | --- | --- |
| X25519 | 453 to 470 µs | 86 KB |
| P-256 | 421 to 469 µs | 86 KB |
| X25519MLKEM768, Go's default | 633 to 679 µs | 131 KB |

P-256 was expected to win, since Go has assembly and a table for it; the runs overlap, so X25519 stayed at first. The hybrid costs 0.2 ms more, 7% of
the budget, and is off. That gives up protection of recorded traffic against a future quantum computer, and chunk keys do
cross the wire. [The transport](transport.md) measures further, and ends with P-256 and session tickets.

Both authorities are trust anchors, so each end checks one certificate signature and not a chain of two.

## Whose clock judges expiry

| Option | Why not |
| --- | --- |
| Each node's, in TLS | The failure above. |
| The cell's median | Right for a few wrong clocks. One bad time server moves them all, and locks everyone out on the day of the restore. |
| Nobody's | A forgotten laptop's credential works for ever, and the list of revocations only grows. |
| **A date in the map** | Chosen. |

Handshakes are checked as of a fixed date, through `tls.Config.Time`, which keeps the standard verifier. The date in the map moves once
a day, towards the leader's clock, by at most two days. Certificates are issued, renewed and refused by that date alone, so they
agree with it even if it drifts. Clocks ten years fast halve a certificate's life, and clients renew twice as often.
The cost is that expiry can come late, and that a leader must last a day for the date to move. Revocation, not expiry, is the answer to theft.

## Who holds which key

Nodes must sign at enrolment and renewal. With the root key on every node, a stolen node could name new nodes, and a replaced site could
name itself the newest incarnation (R8). So the root stays offline and signs only nodes, and a second authority signs only clients.
Its key is derived from the master secret, which every node has anyway: there is one thing fewer to keep, and loading a config
proves that its master secret is the right one.

## Renewing a node's certificate

In 0.1.0 nodes' certificates had no end, since the key that signs them is in a safe. Renewal must work with a config that the node cannot
write, with a disk that may be empty, and after any time away. These were weighed; only the last was built.

| Option | Why not |
| --- | --- |
| A node authority on every node | Any node could name the newest incarnation of a site, as above. |
| An intermediate authority for each node, with name constraints | Existing configs have none and would never renew. A 0.1.0 client would refuse new nodes. |
| Other nodes countersign | A cluster that starts cold has nobody to ask, so the config's certificate must open that door anyway. The map already shuts out removed nodes. |
| Ends kept in the map | Each renewal is a new map for 52,000 clients, and no key changes. |
| **The config's key signs a working certificate** | Chosen. It is the idea of delegated credentials (RFC 9345), which `crypto/tls` lacks. |

The gain is modest. The key that signs handshakes changes and has an end. The config stays a credential for as long as its node is
in the map, and no scheme could change that usefully while it holds the master secret.

The hard case is a node that returns with an old date, and so signs a certificate that has already ended. Letting it make one call to fetch the map
would need expiry on each call, and a way to drain live connections at every renewal. Its own clock would do, but is not trusted. In TLS 1.3 the server's
certificate comes before the caller's, and its end reveals the date: the caller renews between the two. It uses that date only to sign, never to
judge, so a peer with a wrong one locks nobody out. A resumed handshake checks no signature, as before; a full one checks one more.
`BenchmarkWorkingCertificate`, both ends, seven runs each on a busy shared machine: a full handshake took 589 to 681 µs without it and 647 to 917 µs
with it. A resumed one, which is what a returning client makes, took 318 to 378 µs and 248 to 411 µs: no difference shows through the noise.

The first test of a refused certificate hung. The server now names no authorities, so the client sends its wrong certificate, and over `net.Pipe`
the alert and the client's last message each waited for the other.

## Tokens

A short token would need a listener that accepts callers with no certificate. Here the token is itself a certificate and key, with a role
that can only enrol, so nothing is ever served without mutual TLS. It is 2.7 KB, and 52,000 of them make a file of 143 MB.
The first site's log picks the one key that a token yields. The machine saves that key before it asks, so a lost reply costs nothing.

## Revoking what the cluster never issued

`revoke NAME` looked names up in the registry, so it missed credentials made from the secrets file, and exited 0 if another had the same name.

| Option | Why not |
| --- | --- |
| Record every credential at its first call | A look-up for each of 52,000 machines, and one that is never used before the revocation still escapes. |
| Ban the name for all but what the cluster issues later | Needs no clock, but `init --secrets` would make a dead `admin` on the day of a disaster. |
| **Revoke the name up to a time; certificates say when they were first made** | Chosen. Certificates without that time count as old. |

The time is the latest of the node's clock, the caller's and every recorded credential's, and the cluster dates a new credential after it. So a clock
matters only for a credential that the cluster has never met, made on a third machine that runs ahead. One entry now covers all of a name's serials.

## A credential while a site is down

Revocations and the date are in the map, which needs both sites. A second, one-site map would have to be merged at the heal. A signed end cannot work,
since the date stands still and clocks are not trusted. So the issuing site's record is the only authority: its leader counts the time down in the log,
and every node reads it under a three-second lease. Revoking waits that out. The other site asks the same record across the link, so there is nothing to merge.
The price is that such a credential needs that site's cell 0, and dies with that site. A call's screen may not wait, so the first call at each node is answered "busy", and repeated.

## A fast clock beside the secrets file

A name's revocation ended what was made before it, and a credential from the secrets file took that time from its maker's clock. Sending the administrator's clock with the revocation helped only if it was the same machine.
Such a credential now has no time at all: it takes the least value that its name's revocations so far allow, or zero if the cluster does not answer, and each revocation raises that value.
The price is that a revoked name cannot be given out again from the secrets file while the cluster is down, and that the listing shows no date for such credentials.
