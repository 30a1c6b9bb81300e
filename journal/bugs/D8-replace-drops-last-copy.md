# D8: A replacement shut out the only whole copy

Fixed. `site replace` and `cell replace` are refused unless the surviving twin can read everything, or the operator gives `--accept-loss`.

**Who found it.** The review of 0.4.0.

**How it showed.** West was whole and switched off, and east had lost three disks. `site replace west` exited 0, and locked backups were lost. It also did when east, on old disks, had only heard of a backup from west's nodes.

**Cause.** The guard asked only whether the survivor had a backfill under way. Hearing from a twin without a leader noted none.

**Fix.** The guard also asks the survivor's nodes. It demands a leader that counts at most two shards missing of any pack or key, and nodes that have finished looking. A cell that serves alone logs that it is incomplete
if it has a backup without a key, or fewer packs than its marks count. That also keeps its twin from dropping what is left of its logs. `--accept-loss` overrides the guard, and is audited in the same entry of the log as the change.

**Tests.** `TestR8_ASiteIsNotReplacedWhileTheOtherLacksShards` and `TestR8_ASiteIsNotReplacedWhileTheOtherHasOnlyHeardOfABackup`. Both fail without the fix.

**Cost.** A replacement now needs the flag while three nodes of a surviving cell are down and unrepaired, even if the packs that they hold are dead ones.

**Attacked.** The guard trusted a pack that 0.4.0 had copied in part: [S20](S20-lacks-that-passed-for-healthy.md). With `--accept-loss` beside a loss, the new site finished its copy.
