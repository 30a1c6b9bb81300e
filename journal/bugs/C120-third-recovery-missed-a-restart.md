# C120: After a stopped restart, a third recovery rolled a source back

Fixed. A recovery also learns that another has begun to restore a source again.

**Who found it.** A tester of the fix of [C108](C108-half-restored-source-counted-as-back.md).

**How it showed.** `--restart --only` was begun by mistake on a source that was in use, and stopped. Another plan then restored that source over new work, with exit 0.

**Cause.** The fix of C108 replaced the only `done` by `redone`, and a new recovery learnt only the first. It was never released.

**Fix.** It learns both. The restart's own journal has a record of the place, which goes first, so that it can still be resumed.

**Test.** `TestAJournalThatIsToldKeepsItsAgeAndPassesOnWhatIsHalfRestored`. It fails without the fix, and the tester's script passes with it.

**Cost.** None.
