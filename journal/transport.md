# The transport

## The problem

The nightly window is 52,000 short connections in 5 s on 32 cores: 3 ms of CPU for each backup, both ends and all storage included. A connection and five calls had to fit in a small part of that. Nodes also move packs at GB/s, and must notice a paused peer within a second, while gRPC's keep-alive has a floor of 10 s.

## gRPC against frames of our own

Both were built behind `wire.Caller` and `wire.Registrar`, with the same certificates and the same generated codecs. gRPC 1.85 had fixed 16 MiB windows, stream workers, pooled marshalling and no proxy lookup or retries. It lacked failure detection and budgets, which would only have added to its cost. It is `internal/wire/grpc_test.go` at eb60fd2.

Both ends in one process, over loopback, on 4 cores of a shared AMD EPYC machine. Medians of three runs; CPU is user and system time of both ends.

| | Own | gRPC |
|---|---|---|
| Connect and five 200-byte calls | 1,117 µs of CPU, 94 kB allocated | 1,768 µs, 246 kB |
| A 200-byte call, 64 at once on one connection | 21 µs, 13 allocations | 88 µs, 142 |
| 4 MiB requests, 8 at once, to one node | 3,141 MB/s, 5.1 ms each | 1,059 MB/s, 10.4 ms |
| An idle connection, both ends | 32 KiB | 129 KiB |

The bulk rates are not like for like, since ours spreads over three connections and gRPC used one; the CPU for each request is. On connections alone, gRPC would have cost a further 34 core-seconds of the window's 160. So the project carries about 2,000 lines of transport.

What makes it cheap:

- `crypto/tls` makes a system call for each 16 KiB record. A socket under it gathers and reads ahead up to 240 KiB, in buffers that it borrows only during a burst.
- There is no writer goroutine. Whoever finds the connection free writes, and takes along what others queue meanwhile.
- Calls queue during the handshake, and the first leaves in the same packet as the client's Finished.
- On Linux, reads and writes skip the scheduler's bookkeeping for blocking calls: see [the nightly window](nightly-window.md#what-was-kept).
- A caller closes with a reset, so 52,000 connections leave no ports in TIME_WAIT.

## The handshake

It is most of what is left: about 58% of the first row. CPU for a connection and one empty call, in µs, median of three (`BenchmarkHandshake`; the machine was shared, and runs differ by up to 20%):

| Keys | X25519 | P-256 | X25519 with ML-KEM-768 |
|---|---|---|---|
| Ed25519 | 996 | 976 | 1,566 |
| ECDSA P-256 | 1,213 | 1,186 | 1,608 |
| RSA 2048 | 2,809 | 3,054 | 3,252 |
| Resumed session | 783 | 838 | |

On these figures resumption saved only a fifth, since Go always repeats the key exchange, and it was left out. That was a mistake of method: with the benchmark's tiny heap, the garbage collector was a large cost common to every row. In a profile of the whole night, handshakes were 45 of 410 core-seconds. Measured again with `GOGC=800` on 2 cores, four runs each:

| | X25519 | P-256 |
|---|---|---|
| Full handshake and five calls | 798 to 921 µs | 768 to 924 µs |
| Resumed from a sealed ticket, and one call | 432 to 494 µs | 419 to 508 µs, three of them under 431 |

So Lockvault uses Ed25519, P-256 and resumption. P-256 is at best a tenth cheaper: it makes a key from a table, where X25519 runs a full ladder. What remains is the key exchange (a quarter), system calls (a quarter) and the key schedule's allocations inside `crypto/tls`.

In profiles of a fifth of a night, the nodes' side of the handshake went from 4.9 to 3.1 core-seconds.

The next two paragraphs are of release 0.3.0; [resumption.md](resumption.md) has what replaced that.

A client keeps its ticket in its cache, sealed under its private key. All nodes share one ticket key, derived from the master secret, so that the client may come back to any of them. That lets a node forge a client, which it could already, since it issues certificates. It could also forge a node, so nodes may not resume. The ticket carries the certificate, whose expiry and revocation are checked on each call.

The ML-KEM hybrid, which is Go's default, costs 0.2 to 0.5 ms more, on resumed connections too. Without it, recorded traffic is open to a future quantum computer, and that traffic includes chunk keys. For clients this is a real loss, accepted for speed; `pki.baseTLS` is the one place to change it. Nodes keep their connections, and the link between the sites is the easiest to record, so between nodes the hybrid is used. For clients, a hybrid first handshake would protect the sessions resumed from it too, at a cost to the first night alone. That is not built.

Checking the two certificates' signatures is 11% of the first row. A cache of verified certificates would help a load generator far more than real clients, which are separate processes, so there is none.

## Paused or only slow

Deadlines on calls cannot work: `gc --wait` may take hours. A caller instead judges silence on the connection, and pings only while it is owed something, so an idle cluster sends nothing.

On a saturated machine silence may mean only that one end has had no CPU, and a false alarm adds retries to the overload. Two rules guard against that. A tick of the watch that itself fires late counts for an eighth. And a silence that ended well earns four times as much extra patience, for ten seconds and for all nodes: a starved machine shows short silences before a long one, and a paused node shows none.

At first a silence also closed the connection. On 1,000 starved nodes that would answer each false alarm with a handshake, the dearest thing to ask of a node that is behind. Now the calls fail, and the connection gets four seconds more.

A node that refuses connections is tried afresh by every call, since that costs microseconds and a restart is then seen at once. A node that is silent fails calls immediately while one dial waits on it, and that dial completes the moment that it resumes.

## The development link

The delay and the cut act on whole calls, at the caller. Delaying bytes would need a copy, a queue and a timer for each write, and buffers the size of the bandwidth-delay product. Two timers for each call cost no throughput, and the second makes up for the first one's lateness. The price is realism: handshakes are not delayed, and TCP's windows never come into play.
