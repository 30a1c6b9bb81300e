# E11: A plain backup in a bucket's source let a policy lock its objects

Fixed. Locks that were set stay.

**Found by** a tester of the core (a model).

**How it showed.** After one `backup --source s3:scans`, a policy for `*` locked an object for seven years.

**Cause.** A source was a bucket only while its newest backup was independent.

**Fix.** The planner is never given an object. It passes over a source whose oldest and newest backups are both objects, since that may have millions. A plain backup between those is neither expired nor locked.

**Cost.** A bucket whose oldest or newest backup is a plain one is read whole at each plan.

**Tests.** `TestR17_NoPolicyLocksAnObjectBesideAPlainBackup`.
