# F5: A redacted copy rolled back wrongly in three more ways

Partly fixed. All three ways are, but `TestKnownBug_F5` shows a fourth, which loses nothing.

**Found by** a tester of the clients (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A link on the way to a redacted named path was replaced by an empty folder. | Only named paths showed which links the backup had followed. | A restore also reads the recorded links, and knows that a folder outside all named paths led to one. |
| With `--exclude scanner` and `ann` redacted, `--delete` deleted nothing and exited 0. | The pattern became `*`. A skipped path gave way to its whole folder likewise. | A name inside a longer word loses only its letters. Otherwise the copy has `?*`, and a rollback names what only that spares and exits 1. Skipped paths become such patterns. |
| A new file above a nested named path stayed, with exit 1. | The copy dropped `rules`, and passed for one of 0.4.0. | It keeps them. For existing copies they follow from the presence of `symlinks`. |

**Why no new field.** `?*` is a pattern that every release reads, so clients of 0.6.0 spare no less than before, and the fix needs no format level.

**What stays.** A `*` that an earlier redaction wrote cannot be told from the user's own, and still spares in silence. A `!` pattern with the name is dropped, so what it took back is spared, with only the usual note. `sc???er` shows the length of the name, and lets a reader guess it; leaving `annsmith` whole would show it outright.

**Tests.** `TestARedactedCopyIsReadAsItsOriginalWas` and `TestF5_APathThatWasLeftOutDoesNotGiveWayToItsFolder`.
