# F356: `recover` advised a plain repeat for a step that it had refused

Fixed.

**Found by** a tester of the fixes (a model).

**How it showed.** A source failed with exit 2 for want of `saved`, and the error ended in "run the same command again".

**Cause.** [F340](F340-repeat-advised-for-a-lost-key.md) set apart only damaged backups.

**Fix.** It says to mend the plan first.

**Cost.** None.

**Test.** `TestF356_ARefusedStepIsToBeMendedBeforeARepeat`.
