# LI5: Restores failed behind a limited or stalling proxy, and backups at a captive portal

Fixed in 0.9.0. Nothing that was saved was lost.

**Found by** two testers, both models, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Behind a proxy that allowed four tunnels, a restore exited 5 after 15 s. | Large calls insisted on a connection of their own. | After a further dial has failed, calls share the node's open connections for 30 s. |
| A proxy that stalled three tunnels of four held a restore of 38 MiB for a minute or two. | Each stall cost 30 s, and the next try took a new tunnel. | A client drops a connection that is quiet for 4 s more than its patience. Once a call has broken twice, pieces halve, and calls keep to the connection that has carried most. It takes 17 to 27 s. With the first change alone it took 47 to 51 s, and one of three failed. |
| A proxy that never answered was reported as a node that does not. | The watch ended the dial with an error of its own. | A dial notes its proxy, and every error of silence names it. |
| A backup gave up after 17 s at a captive portal. | A connection that was taken counted as being online. | An answer that is not TLS, or a stranger's certificate, counts as being offline. |

**Cost.** Running work whose nodes' addresses all come to show another cluster's certificates says so only after five minutes.

**Test.** Those that begin `TestLI5_`, in `internal/protocol/wire` and `internal/node/tests/direct`.
