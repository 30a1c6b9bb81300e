# F6: A `saved` pattern recovered one of three databases in silence

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** A source saved three dumps that all match `saved: 'db-*.sql'`. With one backup of each listed, the rehearsal passed, and the recovery restored the last dump, exited 0 and said nothing of the others.

**Cause.** The note on other paths was given only for a step without `saved`. And a series counted as saved in turn only if two of its backups were listed, which a short `--keep` prevents.

**Fix.** The note now names every other thing that the step matches, up to ten. Where one backup of the chosen series is left, a backup's churn shows that it had a forerunner, so such a source fails with exit 2.

**What stays.** Three names that were each saved once, or whose forerunners had expired before they were saved, still give a note and exit 0, as the manual says. They cannot be told from one dump that gets a new name each night, for which a refusal would leave no way to write a plan. Telling them apart by their letters was rejected, since names with a month or a hash differ in letters too.

**Cost.** One more call for a source that has saved other things.

**Test.** `TestF6_APatternThatMatchesSeveralThingsHidesNone`.
