# LI5: Restores fail behind a limited or stalling proxy, and backups at a captive portal

Open. Nothing that was saved is lost.

**Found by** two testers, both models, on real processes.

**How it showed.** Behind a proxy that allowed four tunnels, a restore of 57 MiB exited 5 after 15 s in six runs of six. It passed with ten. A proxy that stalled held a restore up, and one that never answered was reported as a node that does not. A backup gave up after 17 s at a captive portal.

**Cause, by reading.** The client opens up to 17 tunnels, and `wire.Pool` does not fall back on those that are open when a dial is refused. `silenceEnding` in `internal/protocol/wire/watch.go` ends a dial with an error of its own, which leaves the proxy out.

**The fix that is left to try.** When a dial fails, use a connection that is open to that site. Name the proxy in every error of a dial through it. Wait at a portal as when offline.

**Test.** `TestKnownBug_LI5_ARunningBackupGivesUpAtACaptivePortal` in `internal/node/tests/direct` shows the portal. A network that only drops packets for as long keeps its promise. The three faults of proxies have no test.
