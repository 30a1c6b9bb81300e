# F240: An erased trial of new paths failed a recovery

Fixed in 0.7.0. Since 0.8.0 such a recovery is refused again, on purpose.

**Found by** a tester of the clients (a model), as a lead. Release 0.6.0 lacks it.

**How it showed.** A source saved A, B, A, B and B, and the first B was erased. `recover` exited 2, as if A and B were two jobs.

**Cause.** Since [F6a](F6a-one-night-left-of-several-dumps.md), the second B remembers the first, so A seemed to be saved in turn with B.

**Fix.** A remembered backup does not count if it was removed ahead of an older backup of the other series, and that series has since missed its turn. The recovery then restores B and names A in a note, as 0.6.0 does.

**Rejected.** Either condition alone brings F6a back: the first for a dump that is kept for a day beside files that are kept for a month, and the second for an hourly job beside a nightly one.

**Cost.** Two real jobs look the same if one runs several times between the other's runs, and is kept for less than the other's interval. They get the note, and exit 0.

**Since 0.8.0.** That fix was a guess, and its cost was a wrong answer, so it is gone. A, B, A, B is just what two jobs look like, so `recover` [exits 2](../choosing-between-jobs.md) with an ID for each. `--job` with one of those IDs settles it.

**Test.** `TestF240_AfterAnErasedTrialOfNewPathsARecoveryAsksForTheJob`.
