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

**What is left.** A node knows the order of filing only since its own start. For a commit from before that, and with none since, it names that commit itself. The count still covers such a case, unless other commits are undecided too.

**Tests.** `TestR16_ALossOfPowerTakesTheMarkOfNoAcknowledgedBackup` cuts the power at the acknowledgement, for an upload and a group from each home. `TestR16_AnUndecidedCommitDoesNotPassForAnAcknowledgedOne` needs the name.
`TestR16_ABackupIsNotAcknowledgedWhileEitherSiteCannotMarkIt`. All fail without the fix.

**Cost.** While most state folders of a cell fail, its backups exit 6, as locks did already.
