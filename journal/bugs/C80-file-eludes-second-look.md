# C80: A file that was renamed twice was missed with exit 0

Partly fixed. A folder that changes while it is searched is searched again, up to eight times, and is named if it changes during them all ([I8](I8-unchanged-without-proof.md)). A file that keeps moving among many folders can still be missed.

**How it showed.** Found by a tester of the client. A file was renamed about every 100 ms in a folder of 20,000 names. In 9 of 40 backups it was neither saved nor named.

**Cause.** The search for what the walk had missed was one pass, and raced with renames as the walk does.

**Fix.** `walkLog.recheck` goes on until no searched folder has changed meanwhile. The same script then missed none in 160 backups.

**Open.** A tester of I8's fix (a model) moved a file among 3,000 folders each millisecond, and 23 of 25 backups lacked it with exit 0. With 10 ms between moves none did.
By reading, the file has left the changed folders before they are searched, so they seem to be at rest. Only a look at every folder that finds no change would prove rest. That was not tried.
No listing is atomic, and a file that is gone at each look cannot be told from a queue's new files that come and go. To name every folder that never rests would make each backup of a busy machine incomplete. A backup of a snapshot has no such race.

**Tests.** `TestR17_AFileThatIsRenamedAgainAsItIsSoughtIsNamed` and `TestKnownBug_C80_AFileKeepsMovingAmongManyFolders`.

**Cost.** While some folder keeps changing, a backup ends with up to eight looks at every folder's time, and at the entries of those that change.
