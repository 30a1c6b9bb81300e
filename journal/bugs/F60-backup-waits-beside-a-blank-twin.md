# F60: A backup takes five minutes to fail beside a half-started twin

Open. No fix was tried.

**Found by** a tester of the fixes to sites (a model).

**How it showed.** West was installed anew, and seven of its eight nodes ran, so its cell could not start. A plain backup took 303 s to exit 5, against 15 s with west down. 0.6.0 waits too.

**Cause.** By its last error, the client keeps asking a node of west that says it is catching up.

**Test.** `TestKnownBug_F60_ABackupWaitsLongBesideAHalfStartedTwin`.
