# TP7: A folder of rotated exports got one more long lock each week

Fixed before any release had it, from format level 5. EX9's fix had caused it.

**Found by** a tester who attacked that fix (a model).

**How it showed.** An export was added one night a week, and the oldest pruned the next. Each pruning was doubtful, and each doubt locked its cut for seven years: 9 locks in three months, against 3.

**Cause.** A line learnt only what it replaces in one step.

**Fix.** It also notes what it last replaced in two, for 65 days, and only far more than that is doubtful. To raise the usual change instead would have weakened the alarms.

**Test.** `TestTP7_OnlyTheFirstRotationOfAFolderIsDoubtful`.

**Cost.** The first rotation is still doubtful, and so is each one until `upgrade finish`. An attack in two steps that is no larger than the habit goes unnoticed.
