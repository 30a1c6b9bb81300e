# Leads on restores, redaction and cases

Developers and testers (all models) raised these, mostly from reading.

| Lead | Verdict | Test, bug or reason |
| --- | --- | --- |
| A blurred pattern lets the name be guessed. | Fixed | [F120](../bugs/F120-blurred-pattern-showed-the-name.md) |
| A recovery passes over a series whose newest copy has lost the path. | Fixed | [F121](../bugs/F121-redacted-copy-hid-its-series.md) |
| A copy outlives another history's erasure or redaction. | Partly fixed | [F122](../bugs/F122-copy-outlived-another-historys-erasure.md), [F122a](../bugs/F122a-other-historys-copy-has-gone.md) |
| A restore syncs only the last parent that it made. | Fixed | [F123](../bugs/F123-parent-folders-were-not-synced.md) |
| A restore fails under a low limit on open files. | Fixed | [F124](../bugs/F124-restore-ran-out-of-open-files.md). It was tested with 128, and no lower. |
| A closing misses a PUT that waits for its turn. | Fixed | [F125](../bugs/F125-case-closed-over-a-waiting-put.md) |
| Accounts in ACLs whose names had no room go by number. | Fixed | [F126](../bugs/F126-acl-without-a-name-went-by-number.md), for restores to a folder |
| An overlay over a mount, or a file that is bound late, is saved. | Fixed | [F127](../bugs/F127-backup-read-a-mount-through-an-overlay.md) |
| A share of a mount is saved, and so is an overlay with a relative or detached layer. | Cannot be told | The kernel's table has only the text that was given, and says nothing of what lies behind a share. |
| `nbd+tcp:x` becomes a folder. | Fixed | `TestF8_ADiskThatIsNotThereBecomesNoFolder` |
| A restore past its last check exits 0 after an erasure. | Limit | Some check is the last ([X2](../bugs/X2-frozen-restore.md)). Every byte is in place before it, so none leaves afterwards. `TestJ3_ARollbackThatHasBegunToDeleteEndsWhole` |
| An S3 download gives 256 KiB after an erasure. | Fixed | [J3](../bugs/J3-bytes-left-after-an-erasure.md) |
| An erasure in a rollback's second round takes back only that round. | Fixed | `TestJ3_AnErasureInTheSecondRoundPutsBackWhatBothReplaced` |
| A redaction does not ask again whether its copy can be read. | Fixed | [V1](../bugs/V1-acknowledged-without-its-key.md) |
| `erase --case` uncovers a locked version, and a marker over one counts as due. | Fixed | [J9](../bugs/J9-erasure-uncovered-a-deleted-object.md), [F53](../bugs/F53-case-uncovered-a-locked-version.md) |
| The check for a blank disk reads a stale cache, and an absent device becomes a folder. | Fixed | [F9](../bugs/F9-blank-check-read-a-stale-cache.md), `TestF8_ADiskThatIsNotThereBecomesNoFolder` |
| With three nodes down, a repeated `erase` says that nothing has changed. | Misleading words, now changed | Exit 5 speaks of that request, and the first one exited 6. The message now says that the request has changed nothing. It was judged by reading. |
| `verify-receipt` says that a case "was closed on" the date of its export. | Misleading words, now changed | It says "as of". |
| J5's test no longer reaches the check for a frozen endpoint. | Fixed | `TestJ5_ASmallPutThatAClosingMissedFails` fails without that check. |
| Nodes that do not lead keep their place in a case's search, so `retained` may be wrong after catching up or `reinstate`. | Fixed | [F223](../bugs/F223-retained-over-a-reinstated-backup.md) |
| A backup that expires between two reviews was the only one to show a hard link. | A documented limit | A case follows the links that its backups show. The result is the same as if that backup had expired just before the case was opened, and the manual now names this too. |
| A ruling by 0.6.0 passes to another backup of the same source and millisecond, once its own has gone. | Shown, and open | [F230](../bugs/F230-old-ruling-passes-to-a-namesake.md) |
| `case redact` exits 0 after an `erase --case` that exited 6. | No wrong closing | [F23](../bugs/F23-case-closed-over-unfinished-redactions.md): the closing waits for the key. |
| `case show` advises removing an included folder that holds a ruled-out one. | Fixed | [F226](../bugs/F226-advice-to-remove-a-ruled-out-folder.md) |
| A case on `p/_` redacts the S3 keys `p/./a` and `p/../a`. | As documented | `p/_/a` is the path of those objects, which `find` prints, and `case show` lists each as due. The manual no longer says to give a case the key. `TestACaseNamesAnObjectByThePathThatFindShows` |
| `recover` of a bucket restores one object. | Fixed | [F246](../bugs/F246-bucket-recovered-as-one-object.md) |
| A mount keeps a backup as erased after `reinstate`. | Fixed | [F244](../bugs/F244-mount-kept-a-backup-erased.md) |
| A folder that a redaction emptied keeps its changed mode at a rollback. | Fixed | [F245](../bugs/F245-emptied-folder-kept-its-mode.md) |
| A failed restore leaves the parents that it made, and `diff` shows no new hard link. | As documented | Removing the parents would race with a recovery beside it. `diff` compares modes, owners, times and attributes. |
| A recovery refuses a job whose paths changed after one trial that has gone. | As documented | Those were saved in turn, and it refused them while the trial was kept too. A step with `saved` passes. |
| `recover` exits 2 after A, B, A, B and B, if the first B is erased. | Fixed | [F240](../bugs/F240-erased-trial-failed-a-recovery.md) |
| `restore latest --delete --path P` rolls back only one job's part of P, with the note on spared paths. | Fixed | [F241](../bugs/F241-rollback-of-part-of-a-path.md) |
| A folder that cannot be opened counts as one file against a copy, though a rollback would unlock and empty it. | Fixed | [F242](../bugs/F242-locked-folder-counted-as-one-file.md) |
| Y1: false lookalikes in one run of CI. | Not settled | [N50](../bugs/N50-form-copied-in-one-tick.md) and reused inodes both fit, and that run's data is gone. |
| Y10: a twin lacked a pack of an unfinished redaction. | No loss; the watcher is not mended | The twin now checks the copy just before it decides ([V1](../bugs/V1-acknowledged-without-its-key.md)), and cancels the redaction otherwise. |
| Y16: a test of `e2e/browse` failed once. | Not settled | Its name was lost. |
