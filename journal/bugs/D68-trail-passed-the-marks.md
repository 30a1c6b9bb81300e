# D68: A copied trail passes the marks before its records have come

Fixed. No trail entry that a log has copied counts for the marks until its records have followed.

**Who found it.** A tester of the fix of [D62](D62-abandoned-data-passes-the-marks.md).

**How it showed.** East starts on old data disks that lack one lock, with its marks. West dies while east catches up.
East then served alone and listed the backup as unlocked, with exit 0, even after a restart. Holds and cases went the same way, and so did a copy from nodes without a leader.

**Cause.** The marks find a protection by its entry in a trail ([D44](D44-marks-miss-locks.md)), and a cell copies the trails before the records and the cases.

**Fix.** The rule and its proof are under [D70](D70-half-rebuilt-twin-opens-a-site.md).
The first fix noted only the marked entries that a cell lacked, and took any twin with a long enough trail as a witness. That left [D69](D69-abandoned-twin-ends-the-note.md) and D70.

**Tests.** `midcopy_test.go` in `marks` kills the twin between the trails and the records. Two of its tests fail without the fix. The third shows a site that must stay open.

**Cost.** A site whose twin dies in mid-copy stays closed even if the record had come, until a node of the twin returns or an operator gives `accept-old`.

**What was rejected.** Copying the trails last. A home that adopts a record writes its events into its own trail unless that has them, so they would be there twice, and the first lock's would pass the mark for all.
