# C121: One mistyped part made a nightly plan fail for good

Fixed. A part is told only of its own sources, and being told does not keep a journal alive.

**Who found it.** A tester of the fix of [C113](C113-mended-place-was-not-told.md).

**How it showed.** `--only` with a wrong name left a journal. A plan that refreshed a machine each night then refused its sources from the second night on.

**Cause.** The fix of C113 told that journal of every source of the plan, and each telling made it young again. It was never released.

**Fix.** A part has a hash of the plan and each of its sources. A journal keeps its time when it is told.

**Test.** `TestRecoveriesThatRestBesideOthersForgetNothing`, and the test of C120. It fails without the fix, and the tester's script passes with it.

**Cost.** None.
