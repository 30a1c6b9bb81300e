# C111: Another recovery's choice replaced a step's own

Fixed. A step's own record goes first, and no recovery writes its choice into another's journal.

**Who found it.** A tester of the fix of [C103](C103-mended-plan-chose-anew.md).

**How it showed.** A plan with two steps for one source rested. Another plan brought one step back from a newer backup, and the first then took that backup for its other step too.

**Cause.** The fix of C103 passed the choice on with the news that a source is back, and let it override a step's record. It was never released.

**Fix.** The choice serves only a step that has no record.

**Test.** `TestRecoveriesThatRestBesideOthersForgetNothing`. It fails without the fix, and the tester's scripts pass with it. One of them ran the plan once too often, which [C114](C114-refusal-was-forgotten.md)'s fix refuses, and its author corrected it.

**Cost.** None.
