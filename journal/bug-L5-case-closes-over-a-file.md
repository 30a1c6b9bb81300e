# L5: A case closed while its file could still be restored

Partly fixed. A case follows symlinks and keeps learning its files' other names, but misses a backup that was named through a symlink to its path.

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

`internal/node/tests/changes/case_proof_test.go`, and `TestAnEarlierCopyThatLostItsOriginKeepsACaseOpen` in `cases`.

## Cost

Each review, and each backup that is noted in a case, reads the whole tree of a holder whose files have hard links. A copy without an origin holds up every case with an absolute path on its source until it is
erased or expires. Cases have one more kind of row.

**Attacked.** Cases and copies that 0.4.0 had made were upgraded and answered, with relative paths, hard links, symlinks and lone files, and all closed only once the files were gone. New ways to close too soon are in L27, and L26 is a loss that this fix brought.

**What is left.** A backup of `/srv/current`, a link to `/data/records`, does not record where that led. A case on `/data/records/patients/9` closes over it. Give the case both paths.
The manifest would have to record each named path's real place, which would not help the backups that exist. That has not been tried. Test: `TestKnownBug_L5_ACaseMissesABackupThatWasNamedThroughASymlink`.
