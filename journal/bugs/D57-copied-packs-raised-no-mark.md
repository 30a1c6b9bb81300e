# D57: Packs that a cell had copied raised no mark, so a replacement dropped their last copies

Fixed. A log's count of packs is the higher of two: its new packs on top of the marks, and all its packs on top of its own count.

Found by a tester of the fix of [D52](D52-own-disks-called-short.md), which caused it.

**How it showed.** A cell of packs at east went back to images of whole machines, and copied what it lacked. Later only its data folders went back, while west was down. `site replace west` needed no `--accept-loss`, and 11 packs were lost.

**Cause.** Copied packs were left out of the count, since the marks had counted them before. Marks that have gone back too have not.

**Fix.** `packCounts` in `rebuild/histories.go`. Both counts go on from where the log takes over, so this holds for a log that was rebuilt earlier too.

**Test.** `TestR16_APackThatWasCopiedRaisesMarksThatHaveNotCountedIt` fails without the fix, for a first log and a rebuilt one.

**Cost.** One more key in the log. If a rebuilt cell restarts in mid-copy, the rest of its copies count as new, and the disks that it replaced are then called short, as in D52.
