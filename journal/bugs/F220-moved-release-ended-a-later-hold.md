# F220: A release that was held up ended a hold that was placed meanwhile

Fixed, for new clients at format level 3 and for all at level 4.

**Found by** the developer of [F59](F59-waiting-release-ended-a-later-hold.md)'s fix (a model), by reading. The test below then showed it, and so did a tester (a model) with a script.

**How it showed.** A release was on its way when the link failed. A hold of that name exited 9, the link came back, and the release ended both. That happened on a backup and on sources, at either site.

**Cause.** F59's note of the holds that stood was in one node's memory. A release that moved to another node lost it, and one on sources had none.

**Fix.** Only the client outlasts all tries of a release. So it first reads the holds of that name, and sends them with each try. A release that would end any other exits 5 and changes nothing.

**A bug of the fix.** A tester (a model) showed that a client whose map was from before `upgrade finish` sent no holds. Below level 3 it now asks for the map first, which costs one more call: `TestF220_SoItIsWithAMapFromBeforeTheUpgrade`.

**Options.** A mark in the ticket would cover old clients too, but each hold would need the log index of its arrival, and a renewed ticket would lose the mark.

**Cost.** One more read for each release, whose time was not measured. One that begins just before the other site's hold of its name arrives exits 5, and works when it is repeated.
A release that saw no hold of its name, or comes from a client of 0.6.0, names no placing. At level 3 it ends those that stand when it takes effect, but for F59's note.

**Test.** `TestF220_AReleaseEndsNoHoldThatWasPlacedSinceItBegan`.

**Level 4.** The nodes refuse a release that names no placing, with exit 5. A client of 0.7.0 names none for a parked backup, so the client now reads those holds too. The tests are `TestF220_AnOldClientsReleaseThatArrivesLateEndsNoLaterHold` and `TestF220_AReleaseOfABackupsHoldMustNameIt`. Two milder ways had been weighed:

| Way out | Outcome |
| --- | --- |
| The node notes the holds on sources as the release arrives | Built, and dropped. The hold was still lost when the client repeated its tries through the cut, since each try makes a new note. A try that is delayed on its way defeats it too. |
| Refuse an old client whenever two holds have the name | Not built. That client could never release them. |
