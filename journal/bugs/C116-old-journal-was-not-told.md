# C116: A journal of 0.4.0 was not told, and lost its choice

Fixed. Its record of a step stands for the newer keys.

**Who found it.** A tester of the fix of [C100](C100-running-recovery-rolled-back-a-source.md).

**How it showed.** The client was upgraded while a recovery rested. A source that `--only` then brought back was rolled back, and a mended step chose a newer backup.

**Cause.** 0.4.0 wrote only a hash of the whole step.

**Fix.** A journal that has that hash is told, and a try that finds a record without a choice writes one.

**Test.** `TestRecoveriesThatRestBesideOthersForgetNothing`. It fails without the fix, and the tester's scripts pass with it.

**Cost.** None. A step that is mended before the new client's first try still chooses anew, as in 0.4.0.
