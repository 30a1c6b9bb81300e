# D74: A loss of power takes the marks of the last second's backups

Fixed in 0.6.0. A commit is acknowledged only once the marks of both sites name it, or one that was filed after it.

**Who found it.** The simulation, in seed 323358 of `alone`.

**How it showed.** A backup was acknowledged 0.35 s after east's disks were copied, and east lost power 0.54 s later. It started on the copies while west was down, and listed the source as empty. Nothing was lost: west had the backup, and east caught up.

**Cause.** A node writes its count of backups just after a commit, and synced it a second later. So disks of any age passed the marks if all that they lacked was of the last second.

**The first fix, in 0.5.0.** A node synced the count at once, unless it had done so within the last second. Disks still passed if they lacked nothing but backups of that second.

**Fix.** The marks are synced beside the last crossing, in which the home tells the twin that it has settled the commit. So no commit has another step in series.
The node that acknowledges asks its own cell's nodes, and asks one node of the twin to do the same there. Each waits for all but two. Requests that come during a round of writes share the next, and one that an earlier round has covered costs nothing.

A count is not enough, since a log counts its undecided commits too. So the mark names a backup: the last that the cell's log has filed, of those that both sites have. An earlier state of that log which has it has all before it.
The name lies in the mark's own sector (version 4), so a round costs each node one write and one sync.

The rule replaced two special cases. Each node used to choose a backup to name, once a minute. And each counted the open intents again, up to every 5 ms, to follow the commits closely; it now does so once a second.

**Weighed.**

| Option | Why not |
| --- | --- |
| Name the backup that asks | Groups finish out of order. An earlier one would take the place of a later one's name. |
| Name the last backup filed, decided or not | If the home's disks were then lost, its marks would close an intact twin. |
| Each node names what it has applied | Followers lag by up to 100 ms on purpose, so each would need a barrier. |
| Keep the name in the `backups` file | That is replaced whole: two syncs and a rename. For erasures it was measured at 52 µs a backup. |
| Carry the twin's request inside the message that ends its doubt | It saves one call of some 230 a group. But that message shares a batch with others, which a failing state folder would hold up. |

**A wrong guess, found by reading.** A named commit counted as present if the log had any record of its ID. But an old log ends the uploads that it finds open, and that leaves a record. Now only a backup or its removal counts.

**After a start.** A node knows the order of filing only since its own start. Asked to mark commits from before that, 0.6.0 named the first of them, so disks from between two could pass if an undecided commit made up the count.
The node now finds the last one from the indexes at which their refs were filed. It passes over backups that were changed since, as a lock files the refs anew. `TestR16_ANodeThatHasJustStartedNamesTheLastCommit` shows the wrong name, but does not go on to a wrong answer.

**Tests.** `TestR16_ALossOfPowerTakesTheMarkOfNoAcknowledgedBackup` cuts the power at the acknowledgement, for an upload and a group from each home. `TestR16_AnUndecidedCommitDoesNotPassForAnAcknowledgedOne` needs the name.
`TestR16_ABackupIsNotAcknowledgedWhileEitherSiteCannotMarkIt`. All fail without the fix.

**Cost.** While most state folders of a cell fail, its backups exit 6, as locks did already.

In time and CPU it is lost in the noise. `lockvault bench night --scale 0.1` ran on four cores of a busy machine, before the fix (the parent of f58fa6a0) and after it, by turns. The table has the means of nights 2 to 4, in seconds.

| Seed | Window, before | After | Nodes' CPU, before | After | Generator's CPU, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 5.3 | 4.4 | 14.4 | 12.5 | 4.9 | 4.4 |
| 2 | 3.6 | 6.2 | 10.0 | 16.6 | 3.8 | 5.6 |
| 3 | 4.5 | 4.7 | 11.9 | 12.9 | 4.2 | 4.4 |

The generator does the same work in each, so its column shows how much the machine varied. The nodes used 2.79 times its CPU before and 2.90 times after, and single nights ranged from 2.5 to 3.3.
Night 5 of seed 3 took 35 s before the fix, with no backup slower than usual. That was not traced.

Profiles of one night with 512 at once give the marks' own code, without the transport of their calls:

| | Before | After |
| --- | --- | --- |
| Following the log (`KeepMark`) | 0.42 s | 0.15 s |
| Asking for marks, and writing them | | 0.14 s |
| Share of the nodes' CPU | 3.1% | 2.6% |

A lone backup's median was 102 and 99 ms before, and 102 and 115 ms after, in two runs of 52. A round makes one call between the sites and 16 within them, and 16 syncs.
A design that drops the last crossing must still mark both sites before it acknowledges. The twin could do so as it decides.
