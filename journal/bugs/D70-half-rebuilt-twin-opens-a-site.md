# D70: A half-rebuilt twin opens a site on old disks

Fixed. Every log notes, before it copies anything, which trail entries its records back, and no others count at either site.

**Who found it.** A tester of the fix of [D68](D68-trail-passed-the-marks.md).

**How it showed.** West starts with neither data nor state folders, as a replaced site does, and copies from a current east. Both are killed after west has the trail and before it has the records.
East returns on old data disks that lack one lock, with all its marks. Both sites opened by themselves, the backup was listed as unlocked, and `erase` exited 0 within the lock.
It showed at 3 of 3 kills inside that window. After an earlier kill east stayed closed, and after a later one the lock was listed.
A west on old images of whole machines did the same, and so did two of its nodes without a leader. Holds and cases went the same way.

**Cause.** The marks find a protection by its entry in a trail, and the trails are copied before the records. The first fix of [D68](D68-trail-passed-the-marks.md) noted such a bare entry only if a mark asked for it.
West had no such mark, so it noted nothing, and east took it as a witness.

**Fix.** An entry is *backed* in a log if that log has its change, and every change that stood before it in the trail.
Each log keeps a note of its backed entries (`rebuild/backing.go`): the first so many of each trail, and by digest the later ones that a merge has moved.
The marks, the names, the twin and a client's check all go by that note, and never by the trail beyond it.

**The invariant.** All that a log counts is backed in it, unless the log has since become current without it. These are all the steps that change a trail or the note:

| Step | Why the invariant holds |
| --- | --- |
| A current cell adds an entry | It has no note, and counts all. The entry follows its change, but for that of a case at the second site: [D75](D75-entry-ahead-of-its-case.md). |
| A copy begins | The note is logged first, and has just what counted before. So a copy that breaks off closes no cell that was open. |
| Entries are appended, from a trail or with a record | They lie beyond the note. |
| The twin's copy of the cell's own trail displaces entries | Before each page, the note is cut back to the last entry that stays. It keeps the others by digest, under their old numbers. |
| Records are adopted | They only move forward, so what was backed stays so. |
| A copy ends whole | The twin gave its note before its records, and the invariant held there. So the log has all that backs those entries. It adds the ones that its trail has: the first ones by the chain's hash, the moved ones by digest. |
| The twin goes to other disks in mid-copy | It is asked again at the end. Nothing is added if its fence has changed, or a single node's process. A twin that was current must still be. |
| The twin has never been current | Its cases are not read, so nothing is added. |
| A command comes late, or from a deposed leader | Each note has a serial, and only the next is taken. The leader of a current cell ends a note that such a one has begun. |
| The cell becomes current | The note ends. It has passed both sites' marks by what it counted, or copied from a twin that has, or has an operator's word. |

A kill between any two steps changes nothing, since the note is in the log that has the entries.

**Why no cell stays closed.** What a log counts never shrinks, and each whole copy adds all that the twin counts. So if either log has a marked change, or each has a part, one whole comparison lets the first of them pass.
That one is current, and opens the other. A half-made copy is no witness, but it can pass and become current itself.

**Tests.** `halfcopied_test.go` in `marks` has empty and old twins at either site, with and without a leader, for locks, holds and cases, and a twin that changes its disks between two calls. Those tests fail without the fix.
The last one shows a site that must stay open though its lock's entry has been moved. `backing_test.go` in `rebuild` has the late commands, and the notes of earlier builds.

**Cost.** A [new command](../../docs/formats/cell.md#the-state) in the log, at which an earlier build stops. A cell's start logs two to four of them, and takes one more trip to the twin.
The outline and the marks have new fields. If a cell's twin becomes current while the cell copies new entries from it, the cell compares once more.

**What failed.** At first the twin was asked again only after the packs had been compared. A site whose twin died meanwhile stayed closed with all its records, where it used to serve.
`TestR16_ASiteThatHasCopiedAllRecordsServesThoughItsTwinDiesBeforeThePacks` shows that.

**What was rejected.** A note of one number for each trail. A merge of parted histories moves a site's own locks behind the twin's entries, and a broken copy would then have closed it for good.
Keeping the note under the first fix's key: that also holds the guard against a cell that starts again and again, which every copy would now have erased.

**Limits.** These are from reading the code. A bare entry counts once its log has become current, which it can only if no mark at either site asked for the change ([X1](X1-whole-machines-go-back.md)), or by `accept-old`.
A twin with a leader that goes to older disks and back again within one comparison is not noticed. The note keeps the last 1,024 moved entries of a trail.
