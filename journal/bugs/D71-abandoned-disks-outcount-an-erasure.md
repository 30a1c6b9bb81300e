# D71: Data disks of an abandoned history outcount an erasure

Fixed. Beside its mark, each node keeps the IDs of the last 256 erased backups and of one recent backup, and a log that lacks one is old.

**Who found it.** A developer who tried a limit that [D62](D62-abandoned-data-passes-the-marks.md) states.

**How it showed.** Both sites go back to images of whole machines, and a backup is then erased. No lock, hold or case changes. East gets its later data disks back, which have more backups and erasures. It keeps its marks, and west is down. The erased backup restored.
After a backup in place of the erasure, east served without that one.

**Cause.** The marks named the last lock, hold or case, but only counted backups and erasures.

**Fix.** A node names an erasure as it destroys the key's shards, so before that is acknowledged. It names the first backup that is confirmed after it starts, within a few seconds, and then a newer one each minute: any since the histories parted will do.
A log that lacks what three nodes name counts as short of the marks by that much (`rebuild/milestones.go`). So the twin, `accept-old` and `status` treat it like any old disks.

A site that stays closed wrongly would be worse than the bug, so these rules bound what a name can do:

| Case | Rule |
| --- | --- |
| A change is in flight, or the twin lags | Only what both sites have logged is named. |
| A named backup is later erased, or expires | Its tombstone will do, and no log drops one. |
| An erased backup is reinstated | That counts as having the erasure. |
| A cell is rebuilt or replaced | It copies every record and tombstone. |
| The twin has just started too | It is told the names that this cell lacks, with how many nodes give each, or it would pass by its counts and then open this one. |
| `accept-old` | The word covers the counts, and a new era begins. Names of an earlier era count for nothing, and a node drops those that its log lacks once that is current. |
| Stragglers from another history | Two nodes close nothing. |
| An upgrade, or a file that is missing, damaged or cannot be written | It proves nothing, and fails no erasure. |

**Tests.** `outcounted_test.go` in `oldcells`, each for a backup and for an erasure. Its three tests of data disks fail without the fix, and `TestR16_TwoNodesThatNameTheBackupsOfAnotherHistoryCloseNothing` shows sites that must open.
`milestones_test.go` in `highwater` has the loss of power and the files that cannot be read.

**Cost.** A file `backups` of version 1 in the state folder, of up to 6.3 KiB. A new field each in the call that destroys key shards and in a node's answer about its mark. The mark's file and the log's commands are as they were.
A batch of erasures takes two more syncs on each node, and so does each minute with a backup in it. Expiry takes none.

**What was rejected.**

| Option | Why not |
| --- | --- |
| Name only the last removal | Both histories expire the same backups, and an operator repeats erasures after going back. |
| Count an erasure's audit entry as a protection | Erasures would take the place of the last lock in the marks, and a client would refuse listings that it can mend. |
| Name each commit before it is acknowledged | Every backup would wait for two more syncs. |

**Limits.** Expiries are only counted. So are erasures and backups if fewer than three of the nodes that answer have the name, or the abandoned history had an `accept-old` of its own.
Abandoned disks also pass if they have all of the last 256 erasures and the named backup, which a copy from the twin that broke off may have brought.
