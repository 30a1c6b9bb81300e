# Finding, stopping and breaking nodes on one machine

Every test and benchmark stands on `lockvault dev`, so a race in it would look like a bug in the store. These choices were reasoned, not built twice.

## Which process is the node?

A file with a process ID goes stale at each `kill -9`, and a thousand nodes use up IDs quickly. A check of the start time or command line
differs by system, and counts a zombie as alive. An inherited `flock` proves life but does not name the holder.
Each node holds a POSIX record lock instead, and `F_GETLK` has the kernel name the holder. It is dropped at death, kept through a pause, and stops a second copy from starting.

## How does a fault reach a node?

A network call cannot reach a node that is down or paused, and would put a way to skew clocks into production's protocol. A Unix socket
limits the folder's path to about 100 bytes. Polling a file keeps a thousand idle nodes busy.
So orders are a file with a serial number, and a signal says to read it. A node reads it before it listens, a paused node finds the signal
pending, and each writes the serial into its locked file, which the command waits for. Profiles are ordered the same way.

## Which ports?

Ports from the kernel (`:0`) lie in the ephemeral range, where any of a night's 52,000 connections can take one while its node is down.
Trying low ports is not enough either: a cluster that is down looks free. An address in 127/8 for each cluster needs no bookkeeping, but macOS has only one.
So blocks of 16 low ports are reserved by links in `/tmp`, which lapse when the cluster's folder goes.

## Figures

On a 32-core AMD EPYC shared with other work (load average about 115):

| | 16 nodes, three runs | 1,000 nodes, one run |
| --- | --- | --- |
| `dev up`, new | 0.17 to 0.21 s | 6.6 s |
| `dev up` after `kill all` | 0.12 to 0.14 s | |
| `status` | 0.02 to 0.06 s | 0.10 s |
| `dev cut` | | 0.23 s |
| `dev down` | 0.03 to 0.06 s | 0.62 s |

## What went wrong

The lock was first dropped when the node's services stopped. A node whose disk fails pauses and then replaces itself by `exec`, so for a second
no command could find it, and it would have come back after `dev down`. The lock now lasts until the process ends, through `exec` too.

A regular expression for host names, compiled at start, had nested counts that package `regexp` refuses. It compiled, passed vet, and made every
command panic. `GODEBUG=inittrace=1` then showed a library for `/proc` costing each command 0.16 ms for one field. Both are now a few lines of plain code.

## The exact rules

[The manual](../docs/dev.md) has what a user acts on. These are the fine cases, as of 0.8.0.

Commands may repeat and overlap, and each is in force when it returns. `start` does not wait for a node to catch up. With the link cut, `up` says so and returns once each site serves by itself.
With `--eager-upkeep`, refsets become differences, and cleanup saves its marks, however small they are.

A site gets the most cells of one size from
8 to 16 nodes, or else the most that fit: 16 nodes make one cell a site, 64 make four, and
1,000 make fifty of ten. Nodes run in order, so `east-0` to `east-7` are cell 0 of a cluster of 64.

`orders.json` holds the faults in force. Only development nodes read it, and no network call can set one. A node keeps `nodes/NAME/presence` locked while it runs.

Ports come from 12000 to 31999 and never change. `/tmp/lockvault-ports-UID/` records which
cluster has which, so clusters that are down keep theirs until their folder is removed. Nodes whose
folder is removed stop within five seconds.

Nodes run as the package runs them: they [share the host's cores](../docs/scale.md#nodes-that-share-a-host), and their timers have the
systemd unit's 2 ms of slack. They inherit the environment, so `GOMAXPROCS` and `GOGC` can be set on `up`.

[Large clusters](../docs/scale.md) says what changes with more cells. One machine is one host, so up to 63 cells have a single catalog cell unless `--catalog-cells` asks for more.

Tests and benchmarks in this repository use the same operations through package `internal/tools/dev`.
