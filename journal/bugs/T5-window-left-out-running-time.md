# T5: The window's use left out the backups' running time

Fixed. The window is used from the start of its first backup to the end of its last.

**Who found it.** The review of 0.4.0.

**How it showed.** Three backups that started together and ran for 4 minutes took "under a minute", in the report, the dashboard and the metrics.

**Cause.** Only the date of each commit was recorded.

**Fix.** The manifest says when the client stopped reading, and the record how long it read. The time in a backup's ID would not do: it is the client's date, not a length.

**Test.** `TestTheWindowsUseIncludesTheBackupsRunningTime`, and `TestThePagesSayWhatTheCommandsWould` for the page and the metric.

**Cost.** A few bytes in each record and manifest. Backups by clients up to 0.4.0 still count from their commit, and a backup that started again counts from its last start.

**Attacked.** A real stream of 65 seconds showed as that on the page and in the metric.
