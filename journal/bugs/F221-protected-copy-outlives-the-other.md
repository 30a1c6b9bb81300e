# F221: A protected copy keeps a file if the other history's copy goes first

Open.

**Found by** the developer of [F122a](F122a-other-historys-copy-has-gone.md)'s fix (a model).

**How it shows.** Two histories redact different files from one backup, and meet. One copy is held, so it cannot lose the other's files yet. The other copy is then erased or expires. After the release, the first still has those files, and the nodes log a warning.

**Cause.** Only the other copy tells what it lacks.

**What was tried.** The leader remembered the paths that the protected copy still owed, and redacted them once the other copy had gone. That passed the test. With a restart of the nodes before the release, the file stayed again. A hold outlasts most leaders, so this was dropped.

**Left to try.** The note has to be in the log, which is a new format. A redaction's tombstone could keep the places of the removed entries in the tree's order, which give no name away.

**Test.** `TestKnownBug_F221_AHeldCopyKeepsAFileIfTheOtherCopyGoesFirst`.
