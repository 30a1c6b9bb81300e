# C114: A recovery forgot why it had refused a source

Fixed. What a recovery learns of its sources from another goes into its own journal.

**Who found it.** A tester of the fix of [C100](C100-running-recovery-rolled-back-a-source.md).

**How it showed.** One recovery refused a source that another had brought back. That other finished, and the same command then rolled the source back.

**Cause.** It was known only from the other's journal, which went.

**Fix.** It is copied when the backups are chosen.

**Test.** `TestRecoveriesThatRestBesideOthersForgetNothing`. It fails without the fix, and the tester's script passes with it.

**Cost.** The refusal lasts until `--restart`, or three days after the last try.
