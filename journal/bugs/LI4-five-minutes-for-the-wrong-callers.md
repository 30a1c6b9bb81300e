# LI4: Five minutes' patience went to the wrong callers

Fixed in 0.9.0, but for a cell that is down at both sites. Each wait ended by itself, and nothing that was saved was lost.

**Found by** three testers, all models, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the machine's packets lost, a read through `mount` or `nbd` failed after 319 s, and a mount's reader outlived SIGKILL. | Reads wait five minutes while offline, for laptops' restores. Only the S3 endpoint took that away, field by field. | The policies of restores are in `remote/policy.go`. `Prompt` keeps only the short waits, for `OpenFS` and S3. The read fails after 20 s. |
| The link was cut while 14 dumps with `--park` committed. One to four said nothing, and exited 6 after 353 s. | `waitsOutCuts` did not look at `--park`. | Such a backup's commit does not wait out a cut. All 14 ended within 36 s. Its Puts still wait, since a dump cannot be read again. |
| With half of another cell down at its site, a backup exited 5 after 306 s. | The commit surveyed the inherited tree at its own site only, and failed as unavailable, which the client repeated. | The survey reads from the twin what its own site cannot. So the commit comes to ask both sites what they can read, and ends as stale, and the client sends that again. |

**Cost.** A mount no longer waits out an election of over 15 s.

**What is left.** If that other cell is down at both sites, the survey still fails as unavailable, and the backup still exits 5 after five minutes. `TestKnownBug_LI4_` shows it. The fix to try is to ask `awaitReadable` about the refs that the survey could not read.

**Test.** Each row has a test whose name begins `TestLI4_`. That of `--park` is in `internal/node/tests/limits`, and the others are in `internal/node/tests/direct`.
