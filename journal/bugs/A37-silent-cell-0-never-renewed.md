# A37: With `--site`, a config never learnt that the site's cell 0 had been replaced

Fixed. The map is asked of the node that has just served the command.

**Who found it.** A tester of the fix of [A35](A35-config-never-renewed.md).

**How it showed.** East's cell 0 was replaced, and its old hosts were silent. `status --site east`, and restores from another cell, took 3 seconds longer and never renewed the config.

**Cause.** Only cell 0 was asked, and giving up on its silent hosts takes longer than the limit.

**Test.** `TestAConfigLearnsOfACell0WhoseOldHostsAreSilent`.

**Cost.** None.
