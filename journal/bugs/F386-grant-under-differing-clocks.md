# F386: While the sites' clocks were over a day apart, a grant at the second site failed or came to nothing

Fixed. It came from the fix of [F402](F402-approval-outlives-its-week.md), and no release has it.

**Found by** a tester of that fix (a model), on real processes.

**How it showed.** With west two days slow, `approval grant` there exited 4 for a waiting request. With west two days fast it exited 0, and the repeat exited 8.

**Cause.** Each site dropped whatever was dated over a day ahead of its own clocks. But the first site dates a request, and either may date its grant.

**Fix.** Only the judge drops an approval, and only if both dates lie ahead, which shows that its own clocks have gone back. The run time bounds every other.

**Options.** West could date a grant from the request's date and the run time since. A request from before the first site's clocks were put right would then be granted in vain.

**Cost.** None.

**Test.** `TestF386_AGrantAtEitherSiteServesThoughTheirClocksDiffer`.
