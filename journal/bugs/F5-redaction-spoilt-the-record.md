# F5: A redacted copy rolled back wrongly in three more ways

Fixed, as is a fourth way that the first fix left. One limit stays for copies by earlier releases.

**Found by** a tester of the clients (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A link on the way to a redacted named path was replaced by an empty folder. | Only named paths showed which links the backup had followed. | A restore also reads the recorded links, and knows that a folder outside all named paths led to one. |
| With `--exclude scanner` and `ann` redacted, `--delete` deleted nothing and exited 0. | The pattern became `*`. A skipped path gave way to its whole folder likewise. | A word with the name inside keeps its length ([F120](F120-blurred-pattern-showed-the-name.md)). Otherwise the copy has `?*`. A rollback names what only those spare, and exits 1. Skipped paths become such patterns. |
| A new file above a nested named path stayed, with exit 1. | The copy dropped `rules`, and passed for one of 0.4.0. | It keeps them. For existing copies they follow from the presence of `symlinks`. |
| New files that a `!` pattern took back stayed, with exit 0. | A `!` pattern with the name was dropped. | It is kept blurred, behind a zero byte, and leaves a doubt. Clients of 0.6.0 match nothing by it. Making it a plain exclusion was rejected, since they would then delete nothing, in silence. |

**Why no new field.** `?*` is a pattern that every release reads, so clients of 0.6.0 spare no less than before, and the fix needs no format level.

**The limit.** Where 0.5.0 or 0.6.0 dropped a `!` pattern, the copy's record equals that of a backup which never had it. No client can tell the two apart, so new files there are spared with the usual note. Nothing is lost.

**Cost.** A rollback from a redacted copy exits 1 where only a blurred pattern spares a file. No format changes. The time was not measured.

**Tests.** `TestF5_WhatABlurredPatternMayHaveTakenBackIsInDoubt`, `TestARedactedCopyIsReadAsItsOriginalWas` and `TestF5_APathThatWasLeftOutDoesNotGiveWayToItsFolder`.
