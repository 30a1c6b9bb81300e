# Q8: A parked backup that did not fit held up others, and leaked key slots

Fixed. A failed copy is asked for again by halves, and a key is given once.

**Found by** a tester of outages (a model).

**How it showed.** Small backups stayed parked behind one that the twin had no room for. With 301 waiting, the twin's key slots grew from 1,818 to 16,260 in 90 seconds.

**Cause.** A batch's chunks were copied in one call, whose error went to every member. Each try stored each key under a new secret, beside that copy.

**Fix.** A call that fails is split until the error is one member's. Keys go only after the chunks, and the leader keeps the twin's wrap for the next try.

**Cost.** A batch takes one more trip across the link, since keys and chunks no longer go side by side. A new leader gives a waiting key once more.

**Test.** `TestQ8_AParkedBackupThatDoesNotFitHoldsUpNoOtherAndTakesNoKeySlots`.
