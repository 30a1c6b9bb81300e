# N64: A mount's `latest` moves during a copy

[I12](I12-silent-jobs-and-a-moving-latest.md) has the present state. What follows is as of 0.6.0.

**Found by** a model that [tried the manual's warnings](../warnings.md).

Found before any release. It is a limit with no fix.

**How it showed.** `cat MOUNT/SOURCE/latest/*` ran while a backup committed. It printed 17 files of the old backup and 183 of the new, and exited 0.

**Why it has no fix.** Take a program that opens `latest/a`, closes it, and opens `latest/b`, while a backup commits between the two.

1. In one history it is copying a backup, and wants `b` from the old one.
2. In another it has made the new backup itself, or has heard of it, and wants to check `b`. The old `b` would be a wrong answer: a saved backup would seem not to be the latest.
3. The mount gets the same requests, from the same process, at the same times. So it gives both the same answer.

Only the second program asks for what the link's name says, so each look at the link gives the newest backup. The first says what it means by following the link once, with `cd` or `realpath`.

| Option | Verdict |
| --- | --- |
| Keep the link still while its backup is in use | One open database would keep everyone's `latest` old for days. |
| Keep it still for each process | A shell, a file manager or a file server is one process for days, and would show an old backup as the latest. |
| Fail a process's first look after the link has moved | The second program would fail for no reason. |

**Test.** `TestAMountShowsBackupsAsTheyWereSaved` is the second history.
