# LI8: The return of the second site stops the restores that the first was serving

Open. The same command resumes the restore.

**Found by** a tester, a model, on 256 nodes on separate machines, with 1.3 million backups.

**How it showed.** Both sites lost power, and one returned and served restores. When the other returned, the first closed a catalog cell for 73 s, and in another run for 92 s. Of 656 restores, 174 exited 5. On one machine it showed in two runs of three, with a round trip of 1.6 s.

**Cause, by reading.** `compare` in `internal/node/rebuild` closes a cell as soon as its twin answers, until they have compared themselves. A digest covers 35 minutes of backups, so 380,433 records were compared to copy three. A restore waits five minutes for an election, but only 15 s for this.

**The fix that is left to try.** Clients wait for a cell that is catching up as for one that is choosing a leader. Splitting a range that differs would shorten the comparison.

**Test.** `TestKnownBug_LI8_TheReturnOfTheSecondSiteStopsRestores` in `internal/node/tests/limits` holds the comparison up for 73 s, in place of a million backups.
