# Two edits of a job that could still expire its backups

No edit of a job may expire the backups from before it. The developers and a tester (all models) listed two that still could, after [lines](lines.md) had been built.

## An exclude added after 0.6.0

A record of 0.6.0 does not say what it leaves out, so any later backup of its series displaced it.

| Option | Verdict |
| --- | --- |
| Keep each series' last such record | That may be a quick job's, and it would stay for ever in every series. |
| Put the manifest's patterns in the record's `filters` | Lines, listings and the replay of old log entries read that field. |
| **Put them in a field that only policies read** | Chosen. The pass that [gives stored records their jobs](jobs-of-stored-dumps.md) opens each manifest anyway. Until it has, nothing of that series expires. |

Those manifests lack `--one-file-system` and `--exclude-caches`. They count as having neither, so a job that has one keeps its last backup of 0.6.0.

`exclude-added-to-a-job-of-0.6.0.jsonl` is the test, and the property test no longer excuses such records.

A record of 0.5.0 or earlier has no series either, and gets one in the same pass ([F330a](bugs/F330a-backups-without-a-series.md)).

## Another command or disk under the same name

A dump's series is its job's name and its `file`. Changing `command` to another database continued it.

| Option | Verdict |
| --- | --- |
| Make the command part of the series | Stored backups and agents of 0.7.0 do not name it. A disk that moves from `/dev/vdb` to a stable name would keep its old backups for ever. |
| Compare with the job that is replaced | Removing the job first, or changing `file` and back, gets round it. |
| **Refuse, and remember each file that a job stops saving** | Chosen. `--same-data` vouches for the edit, and is in the audit trail. |

The nodes remember from level 4. They cannot see an edit of the script on the machine, or of a cron line's command: a stream of other bytes under the same names looks like that night's dump.

`TestR17_NoEditTurnsAJobsSeriesToOtherData` is the test.
