# N38: A full quota hid a clash under `--once`

A source that is over its quota may still send a sixteenth of it, and names are compared at the commit. So other bytes under a stored name were refused for the quota (exit 5) if more than that was new, and as a clash (exit 3) only otherwise. Nothing was saved either way.

`TestR22_AFullQuotaChangesNoVerdict` showed it by chance: its one new chunk has 2 to 12 KiB, by the cluster's secret, against an allowance of 6.25 KiB.
Its quotas were then made ten times as large, which a second reader judged to be a loosening.

| Option | Verdict |
| --- | --- |
| Let a stream whose name is stored pass the quota | A full source could then store any amount under that name, until cleanup ran. |
| Call it a clash whenever the name is stored and a chunk had to be sent | Wrong when the index has lost the entries of the same bytes. |
| Cut the rest of the stream without sending it, and compare fingerprints | It needs a second mode of the whole pipeline, and a dump's producer has been stopped by then. |
| **The client compares what it has read with the stored bytes** | Chosen. The refused chunks are in that part, so a difference shows there. |

The client keeps a running hash of a stream that is saved once. After a refusal for room it reads as much of the stored backup, which the audit trail shows as a restore. If that cannot be read, the refusal stands.
A full cluster is covered in the same way. The test is `TestR22_AFullQuotaHidesNoLargeClash`, which has the old quota.

**Cost.** A refusal for room reads a part of the stored backup.
