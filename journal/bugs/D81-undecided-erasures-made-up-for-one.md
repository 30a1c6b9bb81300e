# D81: Undecided erasures on abandoned disks made up for one that the marks name

Fixed. Only an undecided change to the very backup excuses a log that lacks a named erasure or commit.

**Who found it.** A tester of the fix of [D71](D71-abandoned-disks-outcount-an-erasure.md).

**How it showed.** East got the data disks of an abandoned history, which had erasures under way, and west started on that history's whole images. Both opened as healthy, and a backup that had been erased since restored.

**Cause.** A missed name only held the log's count one short of the marks. Against the twin's marks the count is then raised by what is undecided.

**Fix.** The count is held short again afterwards.

**Test.** `TestR16_UndecidedErasuresOnAbandonedDisksMakeUpForNoErasureThatIsNamed` fails without the fix, and the tester's script passes with it.

**Cost.** None.
