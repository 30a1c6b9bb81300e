# D62: Data disks of an abandoned history pass the marks, and hide a lock

Fixed. Beside its mark, each node keeps the digest of each trail's last lock, hold or case, and a log that lacks that entry is old.

**Who found it.** A developer, while fixing [L48](L48-parted-history-hides-a-lock.md).

**How it showed.** Both sites go back to images of whole machines, marks included, and a backup is then locked. East gets its later data disks back, which have more backups and locks from the abandoned history. It keeps its marks, and west is down.
East listed the backup as unlocked, with exit 0. If both sites got those disks back, they went on without the lock.

**Cause.** The marks held counts, and the number of each trail's last protection. The abandoned log is ahead in each. An era ([D47](D47-given-up-history-passed-the-marks.md)) begins only with `accept-old`, and nobody noticed this rollback.

**Fix.** An annex of the mark has that entry's number, digest and era. A node writes it before it answers the call that raises its mark, and looks again each second.
A cell whose log lacks what three of its nodes name serves nothing until it has its twin's records, or an operator says so.

A site that stays closed wrongly would be worse than the bug, so these rules bound what a name can do:

| Case | Rule |
| --- | --- |
| A change that was never acknowledged | A node names only an entry of its own cell's log, while that is current, from a number that it has marked. |
| A merge has moved the entry | The digest leaves out its place, and the search goes to the trail's end. |
| A cell is rebuilt or replaced | It copies both trails. Only its own nodes' names count, and they are renewed as it opens. |
| `accept-old` | The logged word covers the name by its number, and a new era begins. Names of an earlier era count for nothing. |
| Stragglers from another history | Two nodes close nothing. |
| A crash between the two writes | The earlier name stays true. One beyond a lowered mark counts for nothing. |
| An annex that is missing, damaged, of another version or cannot be written | It proves nothing, and fails no lock. |

**Tests.** `abandoned_test.go` in `marks` cuts the power as a lock, a hold or a case is acknowledged. Its three tests of data disks fail without the fix. The other two show sites that must stay open.
`names_test.go` in `highwater` has the crashes and the annexes that cannot be read.

**Cost.** A file `protections` of version 1 in the state folder, and a field in a node's answer about its mark. The mark's file and the log's commands are as they were.
A lock, a hold or a case takes two more syncs on each node, and a round to the leader on a node that has yet to apply it.
A site on such disks waits even if it has heard of the lock from nodes of a twin without a leader, unless it could copy the trail's entry too.

**What was rejected.** Demanding a protection at exactly the mark's number: the first lock of each history tends to get the same one.
Sending the digest with the call that raises the marks: a twin whose copy of the trail differs would then name what its log never had.

**Limits.** The marks go by number alone if fewer than three of the nodes that answer have the name, which takes four nodes of eight down or without their marks. So they do if the abandoned history had an `accept-old` of its own.
Backups and erasures were still counted and not named: [D71](D71-abandoned-disks-outcount-an-erasure.md).
