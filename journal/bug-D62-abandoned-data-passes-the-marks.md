# D62: Data disks of an abandoned history pass the marks, and hide a lock

Open. A fix needs the marks to say which history they count, which changes their format.

**Who found it.** A developer, while fixing [L48](bug-L48-parted-history-hides-a-lock.md).

**How it shows.** Both sites go back to images of whole machines, marks included, and a backup is then locked. East gets its later data disks back, which have more backups and locks from the abandoned history. It keeps its marks, and west is down.
East lists the backup as unlocked, with exit 0. Nothing can be erased until west is back, when the histories merge, or until west is replaced. A client that reaches any node of west gets exit 5.

**Cause.** The marks hold counts, and the number of each trail's last protection. The abandoned log is ahead in each. An era ([D47](bug-D47-given-up-history-passed-the-marks.md)) begins only with `accept-old`, and nobody noticed this rollback.

**Tried.** Demanding a protection at exactly the mark's number. That helps only by chance: the first lock of each history tends to get the same number, as it does in the test. It would also miss an entry that a merge has moved.

**Left to try.** Keep the digest of that entry beside its number, as nodes now give it to clients. The call that raises the marks, the mark's file and the logged `accept-old` would all gain it.
Erasures and backups are counted in the same way, and would need a name too.

**Test.** `TestKnownBug_D62_DataDisksOfAnAbandonedHistoryPassTheMarks`.
