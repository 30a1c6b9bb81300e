# L30: A change to the map that was lost with its disks acted when they returned

Fixed. The first site's cell 0 serves only once both sites have logged that each change which it had announced, and lacks, is void.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** East logged the release of a hold on a source as the link failed, and the client exited 6. East then ran on empty disks, and both sites listed the hold as standing.
When east's own disks returned, the hold was lifted at both.

**Cause.** The returning map had the higher version, and nothing else was asked of a map.

**A first fix** had a new leader use that version up. It ran after the cell had begun to serve, and when the disks returned at that moment the hold was lifted in 2 runs of 10.

**Fix.** The second site has a [deposit](L13-interrupted-changes.md) of each such change, which names its step in the map's [lineage](D42-parted-maps-and-cases.md).
As a step of its comparison with the twin, cell 0 logs a map whose lineage lists those steps as void. The returning map then counts as older. A map that replaces a lost cell 0 does the same.

If the second site goes back to the moment of the deposit, an acknowledged change passes for a lost one, as in [L31](L31-cancelled-lock-returns.md). So both sites log one more step before the client is answered.
No deposit names that one, and disks that return with it are merged.

**Tests.** `TestR18_ALostReleaseIsVoidBeforeItsSiteServes`, `TestR16_AnAcknowledgedChangeReturnsThoughItsDepositWasMadeVoid` and the seeded `TestR18_AChangeThatWasLostWithItsDisksNeverActs`, in `histories`.

**Cost.** One call at each start of that cell. Each change that a client makes to the map is logged twice at each site, which takes two more crossings of the link. Both sites keep the entries of a void change for good.

**Limit.** If both sites lose the change and its deposit, nothing can void it. It then returns with its disks, as an acknowledged change does that both sites have lost.
