# F184: A repeat went ahead without the marks that its first try had failed to raise

Fixed. At the second site it needs format level 3.

**Found by** a developer (a model), by reading. A test on whole nodes then showed it.

**How it showed.** While no node could raise its mark, `credential issue` used an approval and exited 0, so old disks could have let that serve again. `s3-key revoke` exited 6, and its repeat said that there was no such key, which old disks could have brought back.

**Cause.** Only a try that wrote something waited for the marks. One that found its work done, or was refused for that, did not.

**Fix.** An approval, a pass for an erasure and a refusal that says what exists all wait for `recordstore.AwaitMarks`. A node remembers what it has seen marked, so that seldom needs the other site.

**Cost.** One more read of the log for each. They exit 5 while the marks cannot be raised, or if the node has not seen them raised and the twin of cell 0 is away.

**Tests.** `TestF184_ARepeatWaitsForTheMarksThatItsFirstTryMissed`.
