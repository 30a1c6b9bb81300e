# C100: A running recovery rolled back a source that had come back meanwhile

Fixed. A recovery looks again when a source's turn comes, and no other works on that source until it has done.

**Who found it.** A tester of the clients.

**How it showed.** While `recover` was busy with a critical source, `recover --only web17` brought another back, and that was put to use. The first run then restored it again, deleted its new files, and exited 0.

**Cause.** [C9](C9-recover-rolled-back-live-source.md)'s fix read the journals once, at the start. It also told only the recoveries that existed then, and `--restart` took the file away under a try that was running.

**Fix.** Each try at a source holds a lock on its place, and first reads what has been added to its journal. A source that comes back is told to the journals that exist at that moment. `--restart` adds lines that drop the records.

**Test.** `TestARecoveryTouchesOnlyWhatIsNotBack` with a part of the plan, the same call and a fresh start, and `TestOneRecoveryAtATimeHasASourceAndTellsThoseThatBeganLater`. The first fails if the second look is left out. The tester's script passes.

**Cost.** One lock and one read of the other journals for each source. A recovery waits for a source that another is restoring, also if that other is frozen. The journal has a new stage, `wanted`, and the same version.
