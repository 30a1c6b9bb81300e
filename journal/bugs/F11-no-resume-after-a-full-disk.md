# F11: A restore could not resume after the disk filled during its renames

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** It said to run the same command again, and that was refused as not empty. It did so in 5 of 340 restores to a nearly full ext4.

**Cause.** The note by which a resume knows its own files was written if possible, and the renames began without it.

**Fix.** No rename begins without the note. A restore that has no room for it now fails with the destination as it was.

**Cost.** A restore with room for its files and none for the note fails. The time was not measured.

**Test.** `TestF11_NothingIsPlacedWithoutTheNoteThatAResumeNeeds`.
