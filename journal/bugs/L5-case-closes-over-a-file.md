# L5: A case closed while its file could still be restored

Fixed. A case follows symlinks and keeps learning its files' other names, and backups record the symlinks that they were named through; one that a client up to 0.4.0 named through a link to the case's very folder is found by its files' fingerprints.

**Who found it.** The review of 0.4.0.

## How it showed

A case closed over a chart in a redacted copy that had lost its origin, in a later backup with another top, behind a symlink, under a hard link made
after the opening, and in a backup of one hard link alone. A mistyped relative path closed one at once.

## Cause

The search looked a path up in one place. It thought of other tops and other names only at `case open`, and took a lone file for the top folder.

## Fix

- `api.Layout` is the one way from a path to a place, for restores, `find` and cases. It knows the true top, and follows the backup's symlinks.
- A case has a set of other names that only grows, in sealed rows of their own, at both sites. Openings, reviews and `AddToCase` add to it, the last because a redaction
  may remove the only proof of a name. A review starts its passes again when the set grows.
- A name that comes from a symlink or a relative path counts only in the source that showed it. Otherwise one machine's symlink could have every source's folder redacted.
- A relative path that fits only under another top, and a copy of an earlier release that has no origin, are `unreadable`. They keep the case open, and are not redacted on a guess.
- A copy keeps its top, unless all of it lay in the paths.
- `case open` refuses a path that no backup holds, unless given `--allow-absent`. The library's `OpenCase` still takes a relative one, and `OpenCaseAllowing` chooses.

A hard link that no backup holds beside a known name is not found. To match it by inode would take every tree of every source, and it cannot be told from a file that was renamed.

## Tests

`internal/node/tests/findings/case_proof_test.go`, and `TestAnEarlierCopyThatLostItsOriginKeepsACaseOpen` in `cases`.

## Cost

Each review, and each backup that is noted in a case, reads the whole tree of a holder whose files have hard links. A copy without an origin holds up every case with an absolute path on its source until it is
erased or expires. Cases have one more kind of row.

**Attacked.** Cases and copies that 0.4.0 had made were upgraded and answered, with relative paths, hard links, symlinks and lone files, and all closed only once the files were gone. New ways to close too soon are in L27, and L26 is a loss that this fix brought.

## Backups named through a symlink

A backup of `/srv/current`, a link to `/data/records`, did not record where that led, so a case on `/data/records/patients/9` closed over it.

**Fix.** The manifest lists every symlink on the way to a named path, with its real target (`source/symlinks.go`, `api.Detours`). `Layout.Follow` takes a path to its real one, which the case learns, and
from there to the names that this backup has for it. Those count in that backup alone: `/srv/latest` may lead to another patient tomorrow. A `..` in a symlink's text climbs from the real folder.
A backup with no room for all its links names a folder that holds the other targets, and keeps the cases on that folder open.

An earlier backup has no such list. A case learns from the later ones the name and the inode of the folder on the way, and an earlier backup of the source with the same folder there is `unreadable`.
It is not redacted on that evidence, since inode numbers repeat between volumes.

**Tests.** `case_detours_test.go`, `TestACaseTakesWhatTheKernelFindsFromBackupsNamedThroughSymlinks` and `TestARedactedCopyNamesNoPathAmongItsSymlinks`.

**Cost.** A field in the manifest and one in a case's names; a `readlink` for each folder on the way to a named path. A case on a link's name learns one name for each place that the link has led to, as with a new snapshot each night.

**An earlier backup that no later one explains** is just what a backup of a real folder of that name would be. To match inodes across all of a source's backups would add a name for each version of each path,
and cases would outgrow their limit. [N6](N6-case-closes-over-snapshots.md)'s rule finds it by the end of its path instead, and leaves the decision to an officer.

**A link to the case's very folder under another name** leaves no path that ends as the case's does. But the files behind it are the same, so N6's fingerprints find it.
Test: `TestACaseFindsAnEarlierBackupThroughASymlinkToItsVeryFolder`. The known bug's test built its old backup by hand, with a chart that had neither the real one's size nor its times. It now has both, as a real client's would.
If every file has changed since, nothing stored can tell: N6 has the proof.
