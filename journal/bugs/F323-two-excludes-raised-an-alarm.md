# F323: Two jobs that left out different folders raised an alarm

Fixed in 0.8.0. 0.7.0 fixed it only where an earlier backup has the files.

**Found by** a tester of the fixes (a model), with a script.

**How it showed.** One backup left out `a`, and the next `b`. No file had changed, but the second was unusual, and `last-normal` stayed before it for 30 days. Where the share was too small for an alarm, it became the habit and hid real attacks.

**Cause.** Against the predecessor, `a` looked new and `b` looked gone, which counts as replacing.

**The fix in 0.7.0.** If each of the two leaves out something that the other has, only what the fuller backups lack too can count as a replacement.

**Cost.** None was measured: both counts were there already.

**What that left open.** If no earlier backup has `a`, the first change of exclude still raises a false alarm. A record has only tags of its filters, so the nodes cannot tell that `b` was excluded and not deleted. Passing over the comparison would miss an attack on that night.
For the same reason, many files that are only added before a quick backup seem to replace what it excludes. A tester of the fixes (a model) showed that, and no fix was tried.

**The fix in 0.8.0.** A job is [compared only with itself](../lines.md). Its first backup raises an alarm only for new contents under names that its donor has. One that swaps an exclude for another is doubtful, since an attack that renames the files looks the same.

**Tests.** Those that begin `TestF323_`.
