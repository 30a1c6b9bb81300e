# C15: A second PostgreSQL recovery stopped early

Fixed. The recipe stays on the base backup's timeline.

**Who found it.** The review of 0.4.0.

**How it showed.** A database was recovered by the manual to a moment that proved too early, and then to a later one. PostgreSQL reported success, and lacked the rows in between.

**Cause.** The recipe left `recovery_target_timeline` at `latest`, so the second try followed the timeline that the first had archived.

**Fix.** The recipe sets `current`, and the page says when `latest` is right. It also has the recovery's lines taken out afterwards, since later base backups would carry them.

**Test.** `TestPostgreSQLIsRecoveredToAMomentByTheManual` runs the page's own lines, and now recovers twice. It fails with the old page.

**Cost.** None.

**Attacked.** Its test and script were run on the page as printed. It held.
