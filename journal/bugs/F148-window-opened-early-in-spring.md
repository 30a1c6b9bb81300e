# F148: A job ran before its window when summer time began

Fixed.

**Found by** a tester who went by public reports on other tools (a model).

**How it showed.** West of Greenwich, a window whose opening the clocks skipped opened an hour early.

**Cause.** There, Go's `time.Date` gives such a time as the one an hour before.

**Fix.** It is the moment of the change instead.

**Cost.** None.

**Tests.** `TestF148_AWindowThatSummerTimeCutsIntoDoesNotOpenEarly`.
