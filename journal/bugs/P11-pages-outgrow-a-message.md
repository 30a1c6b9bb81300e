# P11: Replies that were paged by count outgrew a message

Fixed. Searches, the list of open cases and previews of policies end a page at 2 MiB.

**Who found it.** The review of 0.4.0.

Many holds made a page of findings or effects too large to send, so cases and `policy set` failed. All open cases came in one reply, so with many a restore could not check, and `recover` dropped that error.

A search cuts its findings where the order changes. A preview can end within a source: its `next` then holds the position too, and older clients hand it back unread. `recover` says when it could not check.

Tests: `TestPagesOfFindingsAndOfEffectsEndByTheirBytes` and `TestARestoreHearsOfItsCaseAmongMoreThanFitInAMessage`. The backups past a cut are searched again for the next page.

The script that first showed the last of these opens cases for paths that no backup holds, which now needs `--allow-absent`. With that flag, and no other change, it passes.

**Attacked.** By reading, each reply about cases was added up at its limits. One case's list of noted backups was still sent whole. At 18 bytes each it passes a message at some 930,000, and every command on that case would have failed.
It now comes in pages of 4,096 (`TestACasesBackupsComeInPages`), at the cost of two fields in the request. An export is still one signed statement and one file: `verify-receipt` reads 512 MiB, which is some 250,000 receipts, and no export of over 930,000 can be made.
