# Giving stored dumps their jobs

## The problem

A stream's series was its file's name. Two jobs that both wrote `dump.sql` were one series, so a policy kept one database's nights and expired the other's ([Z1](bugs/Z1-two-dumps-of-one-name.md)).
New backups are easy to mend: the job goes into the tag. But every stored dump has the old tag. If those stayed as they were, they would go on expiring each other, and each job would start a new series that left 35 dailies behind for ever.

The job is in the manifest's label, under the backup's key. The catalog's state machine reads no keys, so someone must open each manifest and log the result.

## Who logs it

These were reasoned, and only the last was built.

| Option | Verdict |
| --- | --- |
| A `MARK` intent from the backup's home, as for a new comparison | It costs four log entries a backup, needs both sites, and makes an erasure wait its turn. Taking marks also reviews the backup against its predecessor. That has often expired, and a comparison with an older one raises false alarms. |
| Open manifests at each plan, and store nothing | A key is read for each backup each hour, and listings and the twin's check of an expiry would still have the old series. |
| Leave stored dumps in a series that never expires | It is safe, but each upgrade would leave every dump of the last 35 days to be erased by hand. |
| **Each site reads its own manifests, and logs a local command** | Chosen. A manifest never changes, so both sites get the same answer without a word. An old disk or an adopted record brings back a record without `identified`, which is simply read again. |

What is left to do is not stored. A new leader searches its sources, without the buckets, and an event tells of any such record that is filed later. That costs about as much as the first plan of each leader does.

## Details that mattered

- **The new tag is made from the old tag and the job,** and not from the name and the job. A stored backup's name was undated by the clock of the node that took it. Working the name out again can give another answer near the three-day bound, or after a redaction. The stored tag cannot be wrong.
- **A source's commands are logged together.** A plan that saw half of a series moved would take the wrong backup for the month's first, and a lock cannot be undone. The first version still logged what it could read and left the rest for later. A test with a restart failed now and then, with one lock too many, since some keys were readable sooner than others. Now only a damaged backup is passed over.
- **The planner needs no format level.** It expires nothing in a series of streams, or of several filters, while that has an unidentified record. Below level 4 all records are such.
- **A label of any form splits a series,** although only a proper job name is stored. Refusing `--label job='the orders'` would have stopped working scripts, and ignoring it would have lost their backups.
- **Strands are not worked out again.** Dumps that 0.7.0 kept by their time of day would otherwise expire at `upgrade finish`, with no delay and no preview.
- **A redacted copy takes the home's identity,** and not the local original's. The two sites may be at different points, and a copy without files has no label left to read.

## What a tester found

A tester (a model) upgraded real clusters of 0.7.0, and found three faults in the time before a source is identified.

- A dump that came just after `upgrade finish` began the new series with no predecessor, so one that was cut off passed unmarked. It now joins the stored series, and moves with it. Refusing it meanwhile would have let one unreadable key stop a job.
- A site on old disks had the stored dumps unidentified and the adopted ones identified, and locked the first of those too. A stream now gets no lock by its series while an earlier one is in the other state.
- The smaller of two dumps kept its false mark of having shrunk. That mark is now worked out again within its own job. Until then the client does the same from the labels, for listings, for what `backup` prints and for `last-normal`, which otherwise passed over each of the smaller job's dumps.

## What is left

A job that keeps its name and its file, and is given another command, continues its series. The nodes never see the command.

A credential that may not read labels still sees the false mark until the source is identified. Below level 4 every replica must log the mark that 0.7.0 would, and any listing may be answered by a node of 0.7.0.
That node tells such a credential nothing by which two jobs differ. The client could only hide every mark of a dump, and with it the true ones.
