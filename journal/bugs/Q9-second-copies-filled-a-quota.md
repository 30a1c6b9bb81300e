# Q9: Giving up second copies took an unchanged source over its quota

Fixed. A source is told to give them up only as far as half of its quota has room.

**Found by** a tester of outages (a model).

**How it showed.** Two machines parked the same 40 MiB at different sites, under quotas of 70 MiB. Every later backup of one of them exited 5.

**Cause.** The gateway told that client to take the first copies in place of its own. The quota charged those as added, and since the backup failed, its parent never changed.

**Options.** Not charging them would break the quota's bound, since the source keeps both copies alive until its older backups go. Falling back in the client would not mend clients of 0.6.0.

**Cost.** A source that uses over half of its quota keeps its second copies until it uses less. Only space is lost.

**Test.** `TestQ9_GivingUpSecondCopiesTakesNoSourceOverItsQuota`.
