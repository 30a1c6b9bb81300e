# F104: With one site's clocks fast in a cut, `latest` was not the newest

Fixed. It needs level 3.

**Found by** a tester of the fixes (a model).

**How it showed.** East was 10 minutes fast while sources parked at both sites. For three of eight, the last row was not the newest. Policies kept it.

**Cause.** A backup with a date in the future was placed as early as the run time allowed, which is over a minute too early. If the clocks were still wrong at its commit, it was placed ten minutes too late.

**Fix.** The client's clock is the same for both sites' backups of a source. Its date counts if it lies within what the servers know. Policies still keep what either order would.

**Cost.** None.

**Tests.** `TestR24_ASourcesOwnClockOrdersWhatItParksAtSitesThatDisagree`.
