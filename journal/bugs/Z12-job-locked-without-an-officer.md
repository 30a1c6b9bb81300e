# Z12: One administrator could lock the fleet through a job

Fixed.

**Found by** a tester who tried the product as a buyer (a model).

**How it showed.** An administrator was refused a policy that locks, but could set a job with `lock: 7y` for every machine.

**Cause.** A job's lock was judged as a machine's own lock would be, only by its length.

**Fix.** The change that sets or removes a job asks what a policy's does: the compliance role if the old or the new job locks, and a second officer if it locks less. It reads the old job in the same transaction.

**Jobs that 0.7.0 stored** do not say who set them.

| Option | Verdict |
| --- | --- |
| Stop locking until an officer confirms | An upgrade would leave compliance backups unlocked, and nobody could confirm while a site is away. |
| Look the author up in the audit trail | It has a name, and not the roles that the name then had. |
| **Go on locking** | Chosen. Only an officer can change the job, and `job list` names it until one has. |

**Test.** `TestZ12_AJobsLockNeedsTheAuthorityOfAPolicys`.
