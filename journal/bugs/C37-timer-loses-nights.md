# C37: The package's units could cost a machine its backups

Fixed. No failure and no hang blocks a later night, and a purge disables the timer.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** By reading; no systemd was run. Eight failures by day refused every start for 12 hours. A backup that hung kept the timer from starting another, for good. After a purge and a new install, the timer saved the default paths under the same source. The node's unit needed systemd 251.

**Fix.** There is no start limit. A backup has six hours, and while it gets on it has systemd put that off, once a minute. It does so only if the unit sets `LOCKVAULT_NOTIFY`, since an `archive_command` inherits the socket of its database. A purge removes the timer's link. The node's unit uses `${CREDENTIALS_DIRECTORY}`, which works from 247.

**Tests.** `TestDebianPackage` and `TestABackupThatGetsOnHasSystemdPutOffItsTimeLimit`.

**Cost.** A backup that keeps failing is tried every 15 minutes, and its unit shows as restarting rather than failed.

**Not taken.** A plain time limit. A source that takes longer to read would never be saved.

**Attacked.** The tests fail without the life signs, with a start limit, and without the purge. No systemd was run.
