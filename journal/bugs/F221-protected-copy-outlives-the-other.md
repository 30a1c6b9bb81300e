# F221: A protected copy keeps a file if the other history's copy goes first

Fixed, for redactions that are made at format level 4.

**Found by** the developer of [F122a](F122a-other-historys-copy-has-gone.md)'s fix (a model).

**How it shows.** Two histories redact different files from one backup, and meet. One copy is held, so it cannot lose the other's files yet. The other copy is then erased or expires. After the release, the first still has those files, and the nodes log a warning.

**Cause.** Only the other copy tells what it lacks.

**What was tried.** The leader remembered the paths that the protected copy still owed, and redacted them once the other copy had gone. That passed the test. With a restart of the nodes before the release, the file stayed again. A hold outlasts most leaders, so this was dropped.

**Fix.** Each redaction logs the positions of the entries that it removed, as runs in the tree's order (`cases/removed.go`). They name nothing, and stay in the tombstone. Once the other copy has gone, the two chains of runs say which of the held copy's entries it owes.
Nothing is removed unless the runs fit the copy's tree exactly.

The other design was to log the owed paths under the held copy's key when the histories meet. Until then the other copy could not be erased or expire, at either site, and the home of that copy may not yet know of the fork. The runs are there before any meeting, so no removal waits.

**Cost.** A few bytes in each redaction's tombstone. A redaction now reads the entries below a removed folder, to count them.

**What is left.** A redaction from before level 4 has no runs, and neither has one that removes over 8,000 separate stretches of a tree. Those leave the warning, as before. This is no limit: once the histories have met, removing the other copy could be refused while a protected one still has its files. That rule belongs in the two-site removal and in expiry, and has not been built.

**Tests.** `TestF221_AHeldCopyLosesAFileThoughTheOtherCopyGoesFirst`, which restarts every node before the release, and `TestF221_PositionsTellWhatTheOtherCopyLacked`. `TestKnownBug_F221_AHeldCopyKeepsAFileThatWasRedactedBelowLevel4` shows what is left.
