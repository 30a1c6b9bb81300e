# F221: A protected copy keeps a file if the other history's copy goes first

Fixed in 0.8.0.

**Found by** the developer of [F122a](F122a-other-historys-copy-has-gone.md)'s fix (a model).

**How it shows.** Two histories redact different files from one backup, and meet. One copy is held, so it cannot lose the other's files yet. The other copy is then erased or expires. After the release, the first still has those files, and the nodes log a warning.

**Cause.** Only the other copy tells what it lacks.

**What was tried.** The leader remembered the paths that the protected copy still owed, and redacted them once the other copy had gone. That passed the test. With a restart of the nodes before the release, the file stayed again. A hold outlasts most leaders, so this was dropped.

**Fix.** Each redaction logs the positions of the entries that it removed, as runs in the tree's order (`cases/removed.go`). They name nothing, and stay in the tombstone. Once the other copy has gone, the two chains of runs say which of the held copy's entries it owes.
Nothing is removed unless the runs fit the copy's tree exactly.

The other design was to log the owed paths under the held copy's key when the histories meet. Until then the other copy could not be erased or expire, at either site, and the home of that copy may not yet know of the fork. The runs are there before any meeting, so no removal waits.

**Cost.** A few bytes in each redaction's tombstone. A redaction now reads the entries below a removed folder, to count them.

**Without runs.** A redaction from before level 4 has none, and neither has one that removes over 8,000 separate stretches of a tree. Such a copy is neither erased nor expired while another history's copy still has files that it lacks (`cases/witness.go`). That keeps no file for longer, since it is itself redacted down to what the other has.
The two are found by their original's date and order, which every copy keeps. The log cannot judge this, since it reads no trees, so the home compares them before it logs the removal. The twin does the same, and cancels the removal: a site that returns lists both up to two minutes before the running one does.
A first version asked the twin by a new call, which left those two minutes open below level 4. If an earlier release has removed the other copy already, nothing tells what that lacked, and the nodes log a warning.

**Tests.** `TestF221_AHeldCopyLosesAFileThoughTheOtherCopyGoesFirst`, which restarts every node before the release, and `TestF221_PositionsTellWhatTheOtherCopyLacked`. `TestF221_ACopyFromBelowLevel4*` try an erasure and an expiry without runs, and an erasure in those two minutes.
