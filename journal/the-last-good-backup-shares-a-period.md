# What a policy keeps and locks after an alarm

## The problem

A month's lock went to its first backup, even one that the nodes had marked as unusual ([Z4](bugs/Z4-encrypted-backup-took-the-lock.md)). The good backups were kept for 30 days, and only in the series that had raised the alarm.
A hospital that noticed late had seven years of noise.

## Options

These were reasoned, and only the last was built.

| Option | Verdict |
| --- | --- |
| Rank an unusual backup below a normal one, as a shrunk one is | The night after an attack is not unusual, and is just as encrypted. A machine could also move a period's lock by raising an alarm. |
| Give the period to the first backup after the alarm has ended | Nothing shows that the files were put back. |
| Lock the cut at every alarm | It is simple, but would lock under a policy that locks only years. |
| **The cut shares the place and the locks of each period whose backup may be bad** | Chosen. It only adds, so it cannot take a backup from a period. |

The cut is the backup that the unusual one was compared with. Each line's last backup up to the cut is kept, and shares the periods of its own line.

## What we got wrong first

- Sharing began at the alarm. A dump that runs an hour before the files' job is made after the cut and before the alarm, and may be encrypted too. It now begins at the cut.
- With the unusual backup erased, the cut was taken to be the last backup of its series. Beside a quick job, that was the quick job's backup of the same night. It is now the last of its line.
- When the cut itself had been erased, any backup before its date stood in. A drawn history showed that to be another job's encrypted one, after an attack of two nights. The cut's own line now decides.

## Costs

- A false alarm locks about one more backup for each job, if a period begins within 30 days. Under `--lock-monthly` that is nearly always.
- Under `--daily 35` the cut stays for 65 days, since it shares the thirtieth day's place.
- The unusual backup stays for as long as the cut does, though unlocked. Nothing else in the records says why another job's backup is kept.
- The cut's lock runs from its own date, so it may end up to a month before the period's own does.

A suspicion that a comparison may yet clear keeps backups and locks none, since a lock cannot be undone.
