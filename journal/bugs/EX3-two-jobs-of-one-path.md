# EX3: Two named jobs of one path expired each other

Fixed in 0.9.0. Released in 0.8.0.

**Found by** two testers (models), on the unchanged programs.

**How it showed.** Two databases were dumped in turn to one file, and saved as the jobs `orders` and `wiki`. The policy expired every backup of `orders`. Two `FromFS` trees fared the same.

**Cause.** Only a stream's or an image's job was part of its series, and the planner knew no names.

**Fix.** A backup with another job's name, or with none, is no [witness](../expiry-by-witness.md). In each period that a series keeps, each name keeps its first backup, which is locked too if the jobs take turns with the same excludes. The series is unchanged, so a new name hides no attack from the alarm.

**Cost.** A job that is renamed leaves its last backup behind until somebody erases it. So does a run by hand without the job's name. Jobs that share a path are still compared with each other for the alarm and the shrunk mark.

**Tests.** The `TestEX3_` tests in `node/tests/witness` and `formats/policy`. Two older tests demanded the bug, and now demand the new rule: `TestZ1_PathsKeepTheirSeriesWhateverTheirJobIsCalled`, and the rule in `joblines` that a spare backup expires in the end.
