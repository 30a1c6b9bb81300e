# N6: A case closed while backups of a snapshot held its file

Fixed. A backup in which another path ends as the case's does keeps the case open until an officer includes it or rules it out.

**Found by** a tester of 0.5.0 (a model).

**How it showed.** One source had a backup of `/m/srv` and one of its btrfs snapshot `/m/snap`. A case on `/m/srv/patients/4471` redacted the first and closed. The scan still restored from the second. The README advises snapshots, so this was the normal setup.

**Cause.** A case compared absolute paths, and a snapshot has the same files under another. Nothing in the backup says that it is a snapshot.

**Fix.** `cases/lookalikes.go` looks for the ends of the case's paths in each backup's whole tree. A hit is never redacted on a guess. A ruling is one more sealed name of the case, so it needed no new protocol, and it is dropped at the closing.

**Options.**

| Option | Result |
| --- | --- |
| Read each such backup's whole tree | Rejected at first, and built in the end with shared work (N6b). A case covers every source by default. At 49,000 machines, 35 backups each and 500,000 files, that is about 10^12 entries for each of the several passes that a case makes. One page of 1,024 large backups would outlast a call, and the case could never close. |
| Look the ends up directly below each root | A few lookups, but it misses a folder of snapshots such as `.snapshots/12/snapshot`. |
| That, and the 256 entries nearest to the roots | Chosen at first. Its cost is bounded, but it missed snapshots twice (N6a, N6b). |
| One ruling for a path in all of a source's backups | Built first, in 7042b833. It needs one command for a nightly snapshot at a fixed mount point. But a test in which `latest` led to another patient on another day showed the flaw: to include one backup would redact somebody else's file from the other, and to rule one out would close over the patient's. |
| One ruling for each backup, with `--all` | Chosen. It names the backup by its source and date, which a redacted copy keeps. |

Only the matches with the longest common end are shown at a time. Otherwise to include `/snap/patients/4471` would take an unrelated `/snap/4471` with it.

At first `case show` called a backup a lookalike although a later symlink proved it to hold the files, since it reviewed a case only when it had found nothing. An older test caught that.

**Tests.** `findings/lookalikes_test.go`, and a step of `TestErasureRequests` in `e2e`. Three older tests have sibling folders with the same file names under other roots. Their officer now rules those out, and they still demand that exactly the right files go.

**Cost.** An officer has to rule on chance matches. A source that saves each home folder as a root has one for each `notes.txt`.

**A further find (N6a).** In a backup of a folder with 100 snapshots, the 256 nearest entries reached 56. The officer included all that were shown, and the case closed over the other 44. A ruling then led to its siblings: each folder between the root and the shared end was swapped for every other beside it. To read the whole tree of each included backup was weighed, but a nightly snapshot makes that every backup of its source. Test: `TestARulingLeadsToEverySnapshotInTheSameFolder`.

**Another (N6b).** With 300 snapshots in one folder the nearest entries reached inside none, and a root that contained the case's path was not searched at all. Both cases closed. A search that stops early cannot say that nothing is there, so the budget and the search of siblings are gone, and the whole tree is read.

`tree.Searcher` makes that affordable. It remembers a hash for each subtree in which a query found nothing, so a source's nightly backups cost one tree and their changes, and a later pass costs nothing for a clean backup. Remembering the matches too would need a bound on their bytes, and would keep the person's paths in memory after the closing. A page of a search now also ends after 2 seconds. A search that fails, or finds more than a case can rule on, makes the backup `unreadable`.

The first search still reads each source's tree once at the backup's home, and again if the case learns another name there or the leader changes. The caches take up to about 100 MB on a node. Neither was measured at scale. A restore waits 2 seconds for the search, and then names the case.

Tests: `TestALookalikeIsFoundAmongHundredsOfSnapshots`, `TestASnapshotInsideTheLiveFilesRootKeepsACaseOpen`, and `TestASearchReadsOnlyNewNodesAndThoseThatMatch`.

**Another (N6c).** A snapshot of the case's very folder under another name shares no name with the case's path, and a snapshot of the folder above, kept elsewhere, shares only the last. By their names such backups equal ones of other people's files: `/snaps/12/scan` may be any patient's `scan`.

A snapshot keeps inode numbers and times, so a case now learns fingerprints of its paths (`cases/prints.go`), and searches for those too.

| Rule | Result |
| --- | --- |
| The same last name, anywhere | Not built. Every patient's `scan` would need a ruling. |
| The same content | Not built. A blank form lies in every patient's folder, so each backup would have a lookalike for each patient. It also finds files, where the officer must include their folder. |
| The same inode | Not built. Most file systems have some entry with any low number. |
| The same inode, and the same name or one unchanged entry | Chosen. It names the folder itself, and takes up to nine names of the case for each version of it. |

At first an unchanged entry was known by its inode, size and times alone. [A20](A20-hard-link-draws-in-other-source.md)'s test then failed, since a machine can claim all three, so its first chunk counts too. Two more tests failed while every place that a backup held gave fingerprints: a new file took a deleted hard link's name and inode, and one source's symlink cast doubt on another source. Hard links now give none, and a symlink's target counts only in its own source.

It costs a second pass over the trees that lack the paths, with the same memory of clean subtrees. That was not measured at scale.

The known bug's test made its "snapshot" as another folder with another inode and other content, which shared only the name `4471`. That cannot be told from another person's folder, and was still missed. `TestASnapshotKeepsACaseOpenWhateverItsName` replaces it, and moves the real folder to five places. No real snapshot of btrfs or ZFS was tried. `TestTheSameFormInAnotherPatientsFolderIsNoLookalike` guards the other side. What was left is N6d.

**Another (N6d).** The inode rule was wrong in both directions. It missed a snapshot if no backup held the case's own path, if the snapshot showed other inode numbers, or if a renamed folder's first seven entries had changed.
It also made false lookalikes, which failed the short recorded check in CI: `case redact` exited 1 eight times. That workload deletes `patients/1` and creates `shared/1`, and a file system may give the new file the old one's inode number. The failed run's trees were not kept, so this cause is inferred, and a test shows the same symptom.

Inode numbers now play no part. The same last name anywhere makes a lookalike, which replaces four rules about where it may lie. A fingerprint is now one of a file, and every file has one.

| Rule | Result |
| --- | --- |
| The last name alone, and no fingerprints | Not chosen. A snapshot of the very folder, as snapper's `12/snapshot`, would be missed again, and so would L5. |
| The last name, with no exception | Not chosen. A case on one patient's `scan` would have a lookalike for each patient in each backup, and could not be opened. So neighbours are exempt. |
| A neighbour is anything at the same depth in the same root | Tried and dropped. In a backup of a whole machine it exempts `/snaps/12/4471`. A neighbour's folder must lie beside the path's own. |
| The last names of the files in the case's folder | Not built. Every patient has a `scan`. |

It costs more rulings for a case on a common name, and `case open` refuses one with over 10,000 lookalikes. Equal forms that were copied within one tick of the clock need a ruling too.

**What cannot be found.** Take a backup with the folder `/x/y`, whose name differs from the case's, and in which no file equals one that any backup has under the case's path. It may be a snapshot of the person's folder whose files all changed, or another person's folder with those very entries. The stored bytes are the same in both worlds. That goes for inode numbers too, since they are reused. So a rule that holds the first case open holds every case open for every folder. The same goes for a neighbour, and for a file with equal bytes but another change time, which is what a blank form is. One more limit is of size alone: a case keeps fingerprints of 4,096 versions of files.

Tests: `TestASnapshotSharesOnlyThePathsLastName` (N6c's removed test is its first case), `TestARenamedSnapshotIsFoundByItsLastUnchangedFile` and `TestAnotherFileWithTheSameNameAndInodeNumberIsNoLookalike`.
In `TestASnapshotKeepsACaseOpenWhateverItsName` the officer now rules out the namesake `snaps/13/4471`, and its case with changed files moved to the first of those. The test of the blank form was made to wait until the two forms' change times differed, which hid [N50](N50-form-copied-in-one-tick.md).

**Another (N6e).** `case redact` exited 0, not 7, for a backup that held both the case's path and a lookalike, since the lookalike shows only in the redacted copy. The case still could not close. The command now searches once more after it has redacted anything. Test: a step of `TestErasureRequests`.
