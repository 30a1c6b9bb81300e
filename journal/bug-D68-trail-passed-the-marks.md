# D68: A copied trail passes the marks before its records have come

Partly fixed. A log that copies a marked entry notes first that its record may be missing, and the marks count it only once the copy is whole. Two kinds of twin still open such a site: [D69](bug-D69-abandoned-twin-ends-the-note.md) and [D70](bug-D70-half-rebuilt-twin-opens-a-site.md).

**Who found it.** A tester of the fix of [D62](bug-D62-abandoned-data-passes-the-marks.md).

**How it showed.** East starts on old data disks that lack one lock, with its marks. West dies while east catches up.
East then served alone and listed the backup as unlocked, with exit 0, even after a restart. Holds and cases went the same way, and so did a copy from nodes without a leader.

**Cause.** The marks find a protection by its entry in a trail ([D44](bug-D44-marks-miss-locks.md)), and a cell copies the trails before the records and the cases.

**Fix.** Before it copies, a cell that lacks a marked protection logs that number, if the twin's trail is long enough to bring it. The trail proves nothing from there on.
The note ends when the cell has all the records and cases of a twin, or of one of its nodes, whose trail is that long and has no such note. It also ends when the cell opens, as after `accept-old`.
A cell that reaches the marks notes nothing, so no site that could serve alone is closed by a copy that breaks off.
The twin sees the note. So one that returns old or empty cannot take the bare entry, become current, and open the first.

**Tests.** `midcopy_test.go` in `olddisks` kills the twin between the trails and the records. Two of its tests fail without the fix. The third shows a site that must stay open.

**Cost.** A field in the twin's outline. The note is a reserved value of the command that says which records a cell seeks, which earlier builds store and later delete.
Each comparison asks the cell's nodes for their marks once more. A site whose twin dies in mid-copy stays closed even if the record had come, until a node of the twin returns or an operator gives `accept-old`.

**What was rejected.** Copying the trails last. A home that adopts a record writes its events into its own trail unless that has them, so they would be there twice, and the first lock's would pass the mark for all.

**Limits.** These are from reading the code, and no test shows them.
A site whose marks went back with its disks is not closed by the note, and its bare entry can satisfy a client that checks its answer with the twin ([L48](bug-L48-parted-history-hides-a-lock.md)).
Two sites that each lack a marked entry of the same trail, which only the other has, may wait for `accept-old`.
