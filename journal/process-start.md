# The cost of starting the command

The aim was to halve the time of 1,000 small backups, each a new process, 64 at once. This page is about the process's own share. **It was not halved.**

Each figure is the mean user and system time of 1,024 processes, each of 20 files of 4 KiB with one changed, against 16 nodes. The variants took turns on a
busy 32-core virtual machine, so only figures of one table compare.

| Program | CPU, ms | Page faults |
| --- | --- | --- |
| 2c308be | 23.7 | 1,301 |
| Afterwards, with the other changes of the time | 21.9 | 1,312 |
| ... built with `CGO_ENABLED=0`, as the package is | 19.6 | 1,236 |
| ... or with `GOMAXPROCS=1` in its environment | 18.5 | 954 |
| A program that links only `client`, with no flags | 14.8 | 826 |
| ... with `GOMAXPROCS=1` | 12.9 | 564 |
| An empty Go program | 2.8 | 323 |

Even a separate client program, which the command line's contract rules out, stays above half.

Early runs showed a gain of 17%, and a loss from the static build. Both came from how the files had been written: the same 2c308be took 1,569 faults and 25.9 ms
from one copy, and 1,301 and 23.7 ms from another. For the table, all were copied alike with `dd bs=4M`.

| Share of the CPU | Where |
| --- | --- |
| 26% | Package initializers, half of it page faults. The largest is Prometheus's at 2%, which Pebble imports. No package of this project's takes 0.5%. |
| 11% | The runtime's own start |
| 11% | The config: 5% is Ed25519's base-point table, and 3% the certificates' signatures |
| 8% | The scheduler and its monitor |
| 7% | Creating the cache's file for the new root |
| 7% | Not attributed |
| 4% | Dialling and TLS |

| Tried | Result |
| --- | --- |
| Raising the collector's target before the config is read | 3%. Kept. |
| One thread, from an early initializer | 5 to 9%. It needs a second mechanism to give large backups their cores back. Not kept. |
| Faulting the heap in with one `MADV_POPULATE_WRITE` | 5% worse: it maps more than is used. |

## The whole thousand

Seconds for 1,000 such processes, 64 at once, against 16 nodes on the idle 32-core machine, with 20 ms between the sites. Three alternating runs of two rounds each:

| Program | Seconds | Median backup, ms |
| --- | --- | --- |
| 2c308be | 2.12 to 2.23 | 128 to 134 |
| a29e5f5 | 1.77 to 1.95 | 106 to 116 |

That is 15% less. Half would need a backup of 70 ms, and the process's own 19 ms and the link's 40 leave 11 for six synced steps.
[One crossing](group-commit.md#other-designs) took 27 ms off a backup at this load, which would still not reach it.

Not tried: leaving the config's signatures unchecked, which would save about 8% and turn a clear message about a damaged config into a failed handshake.
