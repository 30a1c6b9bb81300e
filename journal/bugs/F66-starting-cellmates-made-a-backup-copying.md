# F66: A site that was just starting listed a backup that it had as copying

Fixed. No release had it.

**Found by** a shuffled run of the tests on an overloaded machine, in `TestR16_ASiteThatIsRolledBackOrEmptiedCatchesUpFromItsTwin`. Twenty more runs of that test did not show it.

**How it showed.** A site started on old disks, and a listing straight afterwards called a backup `copying` that those disks had. That errs on the safe side.

**Cause.** By the logs, the leader served about 0.1 s before its cellmates. A node that does not serve yet makes its cell short, and gives no key shards, so the key counted as lacking. The failed run did not say which step flagged the row.

**Fix.** The listing asks again for up to a second while a key's holders do not answer. It looks for the chunks after that.

**Cost.** A listing takes up to a second longer in a cell that is short and has too few nodes answering.

**Test.** `TestF66_CellmatesThatAreJustStartingMakeNoBackupCopying`, in which the holders refuse for 0.2 s.
