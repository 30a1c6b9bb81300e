# TD2: One host's reboot left `status` degraded for ten minutes

Fixed. No release had it.

**Who found it.** A tester (a model), who tried the fix for [KE9](KE9-repair-ignores-racks.md).

**How it showed.** One of three hosts with three disks each was down for 6 s under backups. In six runs of seven a few packs stayed crowded, and `status` degraded, for longer than the runbook waits between hosts.

**Cause.** A pack with condemned slots was not spread, and a cleanup cycle had overlapped the outage. Without that rule one run in two still stuck. Reading showed two more ways to wait for the next full audit:

- Only one node may take the shard. If it had audited on its return, before the last crowded packs were logged, it did not look again ([TD1](TD1-doubt-crowded-a-rack.md)).
- Nothing made the leader count again when a crowded pack was reclaimed.

**Fix.** Only lost slots keep a pack from being spread, since the move is the same repair as that of a dead node's shard. A crowded stripe starts an audit. While any pack is crowded, a node audits every 10 s, or as rarely as keeps audits to a 200th of its time.

**Tests.** The two `TestTD2_` tests of `repair`, and `TestTD1_APackThatIsCrowdedWithEveryNodeUpIsCountedAndSpread`, fail without the fix.

**Cost.** A shard may be moved just before cleanup frees it.
