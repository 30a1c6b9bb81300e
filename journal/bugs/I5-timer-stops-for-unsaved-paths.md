# I5: The agent stopped the timer for paths that no job saved

Fixed.

**Found by** two testers of the operator's tools (models).

**How it showed.** A job named a folder above the timer's paths. It excluded one, or one was a link, or the job never ran for lack of another path. The timer stood down, and nothing saved that path.

**Cause.** The agent went by the job's text.

**Fix.** It goes by what the last run put into a committed backup: a file under the path, nothing unreadable there, no mount left out, and no path under it excluded by name.
A failure, a parked run, a change of the job or 48 hours without a backup brings the timer back. Reading the backup back was the first plan, but that would put a restore into the audit trail each night.

The first fix still judged exclusions by their text. A tester of the fix (a model) made the timer stand down with `/home/ana/*`, `./ana` and `ana`. The walk now tells the agent of each folder that a pattern leaves out or empties.

**Cost.** The timer runs until a job's first backup, and for good beside a job that cannot read some file under its paths, or excludes a folder there, even one such as `node_modules`. Disable the timer if that is meant.

**Tests.** `TestI5_TheTimerStandsDownOnlyForPathsThatAJobHasSaved` and `TestI5_TheTimerComesBackWhenNoJobHasSavedForLong`. They replace N66's test, which demanded the old rule.
