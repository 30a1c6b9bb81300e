# P11: Replies that were paged by count outgrew a message

Fixed. Searches, the list of open cases and previews of policies end a page at 2 MiB.

Many holds made a page of findings or effects too large to send, so cases and `policy set` failed. All open cases came in one reply, so with many a restore could not check, and `recover` dropped that error.

A search cuts its findings where the order changes. A preview can end within a source: its `next` then holds the position too, and older clients hand it back unread. `recover` says when it could not check.

Tests: `TestPagesOfFindingsAndOfEffectsEndByTheirBytes` and `TestARestoreHearsOfItsCaseAmongMoreThanFitInAMessage`. The backups past a cut are searched again for the next page.

The script that first showed the last of these opens cases for paths that no backup holds, which now needs `--allow-absent`. With that flag, and no other change, it passes.

**Attacked.** By reading, each reply about cases was added up at its limits. One case's list of noted backups is still sent whole, which would fail past some 930,000.
