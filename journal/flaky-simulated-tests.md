# Flaky tests outside e2e/

**The problem.** About one test failed in each whole `go test ./...` on 32 loaded cores, and a different one each time. The 2,700 tests outside `e2e/` take about 10,600 s of processor time, so eight cores run them all only three times an hour.

## Ways to hunt

| Way | What it gave |
| --- | --- |
| Each test in a process of its own, the cheap ones more often, with `GOMAXPROCS` from 2 to 32 and more processes than cores | The crowd's test and the archive's, below. |
| A scratch copy of testify that logs each numeric assertion's value and bound. Tests with a value near its bound run more often. | The distributions under "Near their bounds". Most near values proved to be constants. |
| An overlay that stalls a thread for up to 60 ms of real time, before one apply in 12 and one call's handler in 600. Simulated time stands still meanwhile, as it does on a crowded machine. | The tests that admit a parked backup, below. |

## Causes

| Test | Failed | Cause | Fix |
| --- | --- | --- | --- |
| `TestALaptopThatReachesAFewNodes...` | 3 of 12 | The product. A large job whose first dial succeeded by chance knew of no miss, so it never read the cache's note, and waited up to 1.6 s for closed nodes. And the site that had a note won nearly every race, so the other seldom got one. | A job reads the notes before it spreads out, and a site without one is taken to be like the other. The test is unchanged. A new one makes the chance certain: it took 1.4 s, and now takes none. |
| `TestANodePausedAtAnyStep...`, with the entry node at `shard.put` | 3 of 72 | The product. The backup's second try waits for the paused node's pack until that is 1.4 s old. A pause between two claims that began just before then lasted up to 0.3 s more. | The wait ends when the youngest pack is too old. The test is unchanged, and took under 1.46 s in 120 runs. |
| `TestOneSourcesCrowdKeepsNoOtherWaitingASecond` | 1 of 31 | The test. From `small-10` on, the small backups' data was a prefix of the crowd's ninth backup. If the test was holding just that pack for its second, the small backup waited for the chunks that it shared. | The crowd has other seeds. The limit is the same. |
| `TestR31_ASecondTryKeepsTheFilesThatAreWhole` | 1 of 19 | The test. It took each kept file to have three chunks, and the last has one. | It demands the exact count. |
| Two tests in `once/added_cell_test.go` | 3 of 74 with stalled threads. One run of each without passed | The tests. They admitted a parked backup and waited until the cluster was healthy. It also counts as healthy while such a backup awaits an officer, and a status may show a cell as it was just before the admission. In the failure that was traced, the wait took no time and the backup was still parked. | `Steered.Admit` also waits until the backup is no longer parked. Four other tests with those steps use it too. No check changed. |
| The tests of `client/backup` that compare notes | 1 in 8,000, by calculation | The tests. The digits of `t.TempDir` may read as a Unix time, which draws a warning. | Their one helper ignores a warning about just those digits. |

**Wrong guesses.** For the laptop, we first let a race prefer the nodes that the command had reached. That mended backups, but a restore dials its shards' holders outside any race, and still took 1 s.
For the crowd, we suspected that the allowance of turns had doubled. A trace showed that it had not.
For the admission, stalling only the leader's applies gave no failure in 6 runs, so which node's report lags is not proved.

## Near their bounds

None of these has failed.

| Test | Values | Bound |
| --- | --- | --- |
| `TestOneSourcesCrowdKeepsNoOtherWaitingASecond`, after the fix | Of 800 backups, 13 took over 0.6 s, one over 0.7 s and one over 0.8 s. A client moves a put that the test is holding to another node, so it counts twice. | 1 s |
| `TestALargeBackupLeavesANodeThatIsDemotedWhileItHoldsItsData` | 0.9 s in 16 runs, 1.2 s in 24 and 1.8 s in 5. These are the moments at which the client asks. | 2 s |
| `TestACopyFromTheTwinUsesHalfOfTheHeadroomAndNoMore` | 2 copies in 4 runs of 400, and 3 to 10 in the rest. | At least 2 |
| `TestASilentVoterHoldsABusyLogUpOnlyOnce` | Up to 99 ms in 500, by the phase of a timer of 50 ms. | 100 ms |
