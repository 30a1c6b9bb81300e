# N60: A source that saves two things in turn reads all its files each time

Fixed in 0.8.0, at format level 4. Released in 0.7.0 and earlier. Only time was lost.

**Found by** a tester of the jobs (a model).

**How it showed.** After a dump, the next backup of a folder of the same source read every file. It stored nothing twice.

**Cause.** A backup's parent was its source's last backup, and not its series'.

**Weighed for 0.7.0.** No mark rests on the parent now, and a `Begin` names its series. But the log picks the parent itself, for uploads, groups and parked backups, and a quota charges a backup for what its parent lacks. Only the source's last backup hands on the mounts that its other jobs have seen, and a stream names no series. [The design of jobs](../jobs.md#what-a-tester-found) has the options.

**Fix.** The parent is the last backup of the same [line](../lines.md#the-parent).

**Tests.** `TestN60_AnotherJobInBetweenHasNoFileReadAgain` and `TestR3_TheParentIsTheLastOfTheLineOrOfOneThatOverlaps`.
