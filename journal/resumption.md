# Resumed sessions

## The problem

Release 0.3.0 derived one ticket key from the master secret. That had three consequences:

- A resumed handshake shows no certificate, and the client checked nothing in its place. With west dead, `restore --site west` succeeded against an east node at west's address.
- Handshakes are judged as of a fixed date, so a ticket never aged.
- The key never changed, and clients' exchanges were P-256 alone. A recording plus a quantum computer gave every chunk key.

Resumption cannot go: a connection is about half of the least that a small backup costs, and each of 52,000 machines meets any node of its site.

## Who answered

| Option | Why not |
| --- | --- |
| A key for each node | Proves the node exactly, but with 500 nodes a site almost no ticket would meet its issuer again. |
| The node signs something after resuming | Two signature operations and a certificate, which is most of what resuming saves. |
| **A key for each site, and the node's ID in the server name** | Chosen. The key proves the site. The ticket's binder covers the name, and a node resumes only under its own. |

A node of the same site that lies about its ID is not caught. It holds the same master secret, so it gains nothing.

## Where the keys live

The log, the map and the disks all outlive a key, so none may hold one. Pushing each day's key to 500 nodes needs a timer, a leader and
a way to reach those that were down. Instead a node asks when a handshake needs a key that it lacks, and once at its start. The first member
of cell 0 that answers makes keys. Two makers in a split site do no harm, since a ticket names its key. Keys travel with an age and not a date,
so no wall clock can lengthen a life. A whole site that restarts loses its keys, and its next night is all full handshakes.

## Leaning on the first handshake

A client offers one key share, so one that hopes to resume with P-256 would, if refused, make a full handshake with P-256 too. Offering both shares costs
an ML-KEM key each time. So a resuming connection either resumes or fails, and the client dials again. It offers no ticket older than six days, which makes that rare.

A resumption earns no new ticket. That saves work, and it ends each session a week after the certificates were checked. The price is that about one
connection in six or seven is a full handshake.

## Cost

`GOGC=800 go test ./internal/protocol/wire -run '^$' -bench Returning -cpu 1 -benchtime 20000x` is both ends of a connection and one call, over 4,096 clients.
The earlier benchmark used one client, whose parsed certificate stayed in the cache of `crypto/tls`, and so hid that cost.

| | Allocations | Bytes | CPU in four alternating runs on a busy machine |
| --- | --- | --- | --- |
| 0.3.0 | 1,088 | 106,900 | 524, 470, 496, 593 µs |
| Now | 940 | 83,500 | 465, 489, 443, 427 µs |

The ticket holds the client's identity, and no certificate; the client's session holds one certificate of two. `crypto/tls` has no call to drop them, so
their list is replaced in the encoded session. Should a Go release encode it otherwise, tickets are refused and a test fails.

More was hoped for. In the profile of 0.3.0 the P-256 keys and exchanges were 32%, system calls 26% and the key schedule 9%, and `crypto/tls` offers no way round any of them.
