# C80: A file that was renamed twice was missed with exit 0

Fixed for the renames of which Linux tells. The rest is [C80a](C80a-moves-that-cannot-be-watched.md).

**How it showed.** Found by a tester of the client. A file was renamed about every 100 ms in a folder of 20,000 names. In 9 of 40 backups it was neither saved nor named.

**Cause.** The search for what the walk had missed was one pass, and raced with renames as the walk does.

**Fix.** `walkLog.recheck` goes on until no searched folder has changed meanwhile. The same script then missed none in 160 backups.

**Many folders.** A tester of the fix of [I8](I8-unchanged-without-proof.md) (a model) moved a file among 3,000 folders each millisecond, and 23 of 25 backups lacked it with exit 0.
The file had left the changed folders before they were searched, so they seemed to be at rest, and the looks ended.

Now they end early only if a look at every folder finds no change. Each changed folder is also searched at the moment at which the look meets it. A tree in which a further folder changes every 10 ms is not at rest.
The script then missed none of 75, with 0, 1 and 3 ms between moves. Renames within one tick of the clock left a folder's time alone too, so a folder with a fresh time is now compared by its names as well.

**New folders.** Another tester (a model) renamed the file in a folder that was made during the backup, which got one search, and 16 of 16 backups lacked it.
Such folders are now searched in each look too. They count as restless only if they lose a name meanwhile, or unpacking an archive would give exit 7. The test is `TestC80_AFolderThatIsMadeDuringTheBackupIsSearchedAgain`.

**A file in step with the looks.** No listing is atomic. A file that goes from ahead of each look to behind it leaves only changed folders, as do new files that come and go. By arithmetic, one that moves at random eludes a look about one time in three, and seven in a row about once in a thousand, if it moves several times in each look and under a hundred times a second.

| Option | Verdict |
| --- | --- |
| Exit 7 unless some look finds no change | A proof. But one look at a million folders takes seconds, so every backup of a live file server would be incomplete. That is worse than the bug. |
| Name a folder that has changed and has the same names | Lock files and journals in two folders do the same. Not built. |
| Follow renames with fanotify | It needs root. Not built. |
| **Follow renames with inotify** | Chosen. If none of the eight looks finds the tree unchanged, every folder is watched during a ninth. What is renamed meanwhile is followed until it lies still for one search of its folder. After 32 searches, or if the kernel drops events, the folders are named. |

The watch first read its events only at changed folders. A tester of the fix (a model) overflowed the queue with a busy spool among 200,000 folders, and got a false exit 7. They are now read at every folder.

**Tests.** `TestC80_ABusySpoolInALargeTreeIsNoAlarm`, `TestR17_AFileThatIsRenamedAgainAsItIsSoughtIsNamed`, `TestC80_AFileThatKeepsMovingAmongManyFoldersIsNamed`, `TestC80_AFileThatMovesInStepWithEveryLookIsNamed`, `TestC80_AFileThatAnotherThreadKeepsMovingIsSavedOrNamed`, which allows no miss, and `TestC80_OrdinaryRenamesDuringEveryLookAreNoAlarm`.

**Cost.** If any folder has changed, a backup ends with two to eight looks at every folder's time, at least 20 ms apart. Those that change are listed up to four times in each.
A very busy tree gives exit 7 though nothing has moved. A tester made 300 new files a second over 4,096 folders, and 3 of 5 backups did. At 150 a second none did.
A tree that never rests gets one more look, and for its length up to half of the user's inotify watches.
