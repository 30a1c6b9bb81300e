# A stopped restore only rolls forward

## The problem

In 0.5.0 a restore that stopped during its final renames took them all back. By then programs could be using what it had placed, and their writes went into the hidden folder, which the resume cleaned ([C41](bugs/C41-stopped-restore-lost-writes.md)).
Three fixes had piled up against that: a hash of each entry's look, a search for writers by leases and `/proc`, and the moving of every file into new folders. They caused two more bugs (C69, C75), and no call shows a writer on another machine.

## The rule

A rename that was made under a running lease came before any erasure's acknowledgement, so promise 3 does not ask for it back. It stays, as it already did after a kill, and the same command resumes.
Only a restore that learns that its backup is gone takes its renames back, and it names them.

That deleted `rehouse.go`, both `writers` files and half of `undo.go`, about 330 lines, and one `stat` of every restored entry.

## The late rename

C41's page had rejected this rule, because "a restore that is cut off cannot know" whether its backup is erased. That objection holds for one rename only: a process can be frozen between its check of the lease and the call.

| Option | Outcome |
| --- | --- |
| Leave it, as the others | A file appears after an acknowledged erasure, if the restore is then interrupted or cut off. `kill %1` of a stopped job does that. Rejected. |
| Take it back, and check it at the resume | The freeze may equally have come just after the rename. Programs have then had the entry for hours, and C41 is back. Rejected. |
| Tell the two apart by the change time | A program's write moves that time too. Rejected. |
| Take it back, note its path, and place it again untouched | Both promises hold. Chosen: `late.go`. |

The note must not outlive its entry, or a later try would trust a half-staged folder. So a path leaves the note, durably, before it is staged anew.

## Exit 0 means all of it

- **Parted links (C81).** Where a restore needed several stagings, it compares the inodes of each link's names once they are in place, and names those that differ, with exit 1. Predicting that from the volumes was rejected: two mounts may show one folder, and the links then are whole. This also ends the silent parting of links across a mount.
- **Folders left writable (C73).** A folder is unlocked only once its slip is on the disk. The exception is cleaning up, which a full disk must not stop. No slip can cover `DEST` itself, so a read-only one is refused, unless the restore gives it the backup's mode, which any later success then does. Refusing every read-only `DEST` would have refused the rollback of a read-only tree.

## What it costs

- Ctrl-C, an outage or a full disk during the renames leaves old and new files side by side. The message says so.
- If the backup is erased between such a stop and the resume, what was in place stays, as a copy made earlier, and the files that it replaced go with the hidden folder.
- A resume with `--overwrite` replaces a file that a program has edited since, as any restore with that flag does. 0.5.0 kept the edit beside it.

## Tests

New: `TestR15_ARenameThatMayHaveMissedItsLeaseIsTakenBackAndLosesNoWrite` and `TestAFolderStaysLockedWhileThereIsNoRoomForItsSlip`. The four known tests of C41, C73 and C81 now assert their promises.
The three tests of rehousing, and the one of a write during the taking back, went with the code. Tests that expected a stop to put everything back now expect each entry old or new, no write lost, and a resume that finishes.

The real program was frozen seven times during the renames of 20,000 files, while another held the placed ones open. After the four stops without an erasure, all 371 later writes survived the resume.
In the three with an erasure, no file appeared after it. Each of the five interrupted freezes that outlasted the lease took the late path, so it is the usual case for a frozen restore, and no rarity.
