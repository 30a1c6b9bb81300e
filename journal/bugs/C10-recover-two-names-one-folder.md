# C10: recover let two sources into one folder

Fixed. Destinations are compared by where they lead.

**Who found it.** The review of 0.4.0.

**How it showed.** With `srv -> data`, a step into `srv` with `delete` removed the source in `data/records`, and both were listed as restored.

**Cause.** Destinations were compared as text.

**Fix.** `recovery/apart.go` also compares them with links resolved, those that lead to nothing yet included, with one name for a folder that is mounted twice, and by the kernel's table of mounts. If two differ only in spelling, a probe tells whether the volume folds case.

**Tests.** `TestTwoWaysIntoOneFolderAreFound`, `TestARecoveryTouchesOnlyWhatIsNotBack`, and the script `recover-two-names-one-folder`.

**Cost.** A folder is made and removed for the probe. Folding always was not taken: it would refuse a whole plan for `Web9` and `web9` on ext4.

**Attacked.** It broke. `/mnt/db` was a bind mount of `/data/db`, and a step into `/data` with `delete` removed the critical source, with exit 0. No folder on the two paths was the same. The table of mounts now gives the other way: `TestAFolderThatIsBoundElsewhereStillLiesInItsOwn`, which needs root.
