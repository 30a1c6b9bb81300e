# C113: A resting recovery was not told of a source whose place was mended

Fixed. Runs of one plan tell each other of their sources, wherever those go.

**Who found it.** A tester of the fix of [C100](C100-running-recovery-rolled-back-a-source.md).

**How it showed.** A plan failed on a wrong `to`. That was mended, and `--only` brought the source back. The whole plan then rolled it back over new work, and exited 0.

**Cause.** A journal was told only of places that it had.

**Fix.** It also has a hash of its plan's path. To tell every journal was weighed: a forgotten drill would then keep a nightly recovery to another folder from running twice.

**Test.** `TestRecoveriesThatRestBesideOthersForgetNothing`. It fails without the fix, and the tester's script passes with it.

**Cost.** One more line in a journal.
