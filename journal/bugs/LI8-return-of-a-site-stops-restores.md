# LI8: The return of the second site stopped the restores that the first was serving

Fixed in 0.9.0, in that restores wait. The same command resumed them.

**Found by** a tester, a model, on 256 nodes on separate machines, with 1.3 million backups.

**How it showed.** Both sites lost power, and one returned and served restores. When the other returned, the first closed a catalog cell for 73 s, and in another run for 92 s. Of 656 restores, 174 exited 5. On one machine it showed in two runs of three, with a round trip of 1.6 s.

**Cause.** `compare` in `internal/node/rebuild` closes a cell as soon as its twin answers, until they have compared themselves. A digest covers 35 minutes of backups, so 380,433 records were compared to copy three. A restore waited five minutes for an election, but only 15 s for this.

**Fix.** While a closed cell's comparison is under way, its leader's refusals say that the cell is getting on. A restore then waits for up to five minutes, and so does the search for `latest`. Only the leader knows, so what one call hears counts for all of a client's. A cell that is closed for its old disks does not say so, and still fails a restore in 15 s.

**What is left.** The cell is closed for as long as before, which belongs to [LI10](LI10-slow-recovery-and-false-alarms.md).

**Test.** `TestLI8_RestoresWaitWhileTheSecondSiteReturns` in `internal/node/tests/limits` holds the comparison up for 73 s, in place of a million backups.
