# F130: A backup that was parked under fast clocks reopened no case

Fixed.

**Found by** a tester of the core (a model).

**How it showed.** A site an hour fast parked the patient's file, and its disks were away while the case closed. The backup was then committed, and the case stayed closed.

**Cause.** A date after the closing counted as proof that the backup came later. That date was one site's word.

**Fix.** At level 3 only the cell's own log counts: the backup came later if the cell had logged the closing's cutoff before it. A cutoff that is logged anew keeps its first tick for that.

A wider margin for the date, or a check that it is not in the future, would only move the gap.

**Cost.** One field. A cell that parks a backup before it has learnt of a closing, as in the second after a refill or on old disks in a cut, reopens that case for no need.

**Test.** `TestF130_ABackupThatFastClocksDatedAfterTheClosingReopensTheCase`.
