# Q9: Giving up second copies took an unchanged source over its quota

Fixed. A source is told to give them up only as far as half of its quota has room.

**Found by** a tester of outages (a model).

**How it showed.** Two machines parked the same 40 MiB at different sites, under quotas of 70 MiB. Every later backup of one of them exited 5.

**Cause.** The gateway told that client to take the first copies in place of its own. The quota charged those as added, and since the backup failed, its parent never changed.

**Options.** Not charging them would break the quota's bound, since the source keeps both copies alive until its older backups go. Falling back in the client would not mend clients of 0.6.0.

**What failed.** The first fix offered all that fitted in half of the quota. A tester of the fix (a model) had a source grow by over half of its quota in the same night, and it was refused for good. The offer is now a sixteenth of the quota at most, and a node that has refused the source offers nothing. So a backup that leaps from under half to the last sixteenth can still be refused, once by each node.

**Cost.** A source that uses over half of its quota keeps its second copies until it uses less. Only space is lost.

**Test.** `TestQ9_GivingUpSecondCopiesTakesNoSourceOverItsQuota`.
