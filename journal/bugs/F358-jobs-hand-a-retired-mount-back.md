# F358: Two jobs hand a retired mount back and forth

Open. Nothing is lost: the backups are saved, with exit 7.

**Found by** a tester of the fixes (a model).

**How it shows.** Two jobs with different paths both save a mount, which is retired. One accepts that with `--allow-empty`. If the other then runs without the flag, the first exits 7 again, and so on in turn.

**Cause.** A backup expects its parent's mounts and its own series'. It records each missing one again, and is the other job's next parent.

**Weighed.** A job could drop a mount that its own last backup lacks. But a record does not say whether a mount was seen or only carried, so that would also drop one that the other job saw first, and that has gone since. A fix needs that mark in the record. It was not built.

**What to do.** Run both with `--allow-empty`, one after the other, as the manual now says.

**Tests.** `TestKnownBug_F358_TwoJobsHandARetiredMountBackAndForth`, and `TestF358_JobsThatAcceptAMountOneAfterTheOtherForgetIt` for the way round.
