# F6: A `saved` pattern recovered one of three databases in silence

Fixed. The exit code with one backup of each left is [F6a](F6a-one-night-left-of-several-dumps.md).

**Found by** a tester of the clients (a model).

**How it showed.** A source saved three dumps that all match `saved: 'db-*.sql'`. With one backup of each listed, the rehearsal passed, and the recovery restored the last dump, exited 0 and said nothing of the others.

**Cause.** The note on other paths was given only for a step without `saved`. And a series counted as saved in turn only if two of its backups were listed, which a short `--keep` prevents.

**Fix.** The note now names every other thing that the step matches, up to ten.

**What was undone.** The first fix also took a backup's churn as proof of an expired forerunner, and so of series that are saved in turn. A tester of the fixes (a model) showed that this refused a source with one job whose paths had changed, once only one backup of the new paths was left. Churn does not say whether the forerunner came before the other series' last backup or after it. A rehearsal could pass and the real recovery fail, which is worse than a note, so that part is gone.

**What stays.** Three names that were each saved once still give a note and exit 0, as the manual says. They cannot be told from one dump that gets a new name each night, for which a refusal would leave no way to write a plan. Telling them apart by their letters was rejected, since names with a month or a hash differ in letters too.

**Cost.** One more call for a source that has saved other things.

**Tests.** `TestF6_APatternThatMatchesSeveralThingsHidesNone` and `TestF6_AJobWhosePathsChangedIsRecovered`.
