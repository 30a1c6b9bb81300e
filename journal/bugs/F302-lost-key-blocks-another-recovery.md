# F302: A dump's lost key stopped the recovery of its source's files

Fixed. The files could still be restored by their ID.

**Who found it.** A tester of the operator's tools (a model).

**How it showed.** A source saved a folder and a dump in turn, and the newest dump's key was lost at both sites. A step with `saved` for the folder exited 5 at every try.

**Cause.** A backup's paths can be read only with its key. The search for `saved`, and the check that a step takes one series, gave up at any backup that they could not read. A lost key also counted as one that is out of reach.

**Fix.** Another backup of the same series tells what the lost one saved, but for dates. If that cannot match, it is passed over. If it can, or there is no such backup, the source fails as damaged and the message gives the `at` to use. Taking an older backup unasked would be a wrong answer. `list --label` also reports a lost key as damage.

**Cost.** One more call for each series with a lost key.

**Test.** `TestF302_ALostKeyStopsOnlyTheRecoveryOfWhatItMayHaveSaved`.
