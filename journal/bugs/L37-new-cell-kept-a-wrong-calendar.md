# L37: A cell that began under wrong clocks kept their date for a week after they were put right

Fixed. A new or rebuilt cell takes its calendar from its twin or from cell 0, unless its clocks agree with the cluster's date.

**Who found it.** A tester of the core.

**How it showed.** West came back on empty disks with clocks ten years behind, for a minute. Every later backup was dated ten years early, `latest --at` gave a backup from after that time,
and `--lock 7y` was dated in the past. On a cluster that began ten years ahead, a lock of two seconds lasted ten years.

**Cause.** A cell believed the first clocks that it read. From then on the right ones were the wild jump that it ignores for seven days.

**Fix.** `twin/newcell.go`. In its first week of run time, a cell believes clocks that are within a year of the date in the map, which `init` set and which no clock moves fast.
If they are not, and it has no calendar, it takes its twin's, or cell 0's if the twin is new too. Readings before its first tick go by the same rule.

That took up to 30 seconds, and a twin that was rebuilt meanwhile found no calendar at either site. So a cell now copies its twin's as it compares itself, before it is current.

**What would not do.** Believing any clocks that agree with the twin's calendar: a twin that began under wild clocks would then spread them.
Nor can the map's date be the calendar, since it stands still while a site is down, and can lag by years.

**Limits.** A brand-new cluster has nothing to go by while its clocks are wrong, so what it takes meanwhile is dated by them. It cannot tell that from a wrong clock at `init`, and no wrong clock may stop a backup.
That ends no lock early, and the backups keep their order: `TestR13_WhatANewClusterTakesUnderSlowClocksKeepsItsLockAndItsPlace`.
A rebuilt cell also believes wrong clocks that happen to agree with a map's date which lags by years. That is no worse than a cluster that was switched off for so long.

**Tests.** Four in `node/tests/shapes/calendar_test.go`: a rebuilt site, two in a row, an added cell and a new cluster. Each fails without the fix.

**Cost.** Two fields in the catalog's tick, one in a cell's outline, and the call `twin.calendar`.
