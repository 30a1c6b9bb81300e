# LI4: Five minutes' patience goes to the wrong callers

Open. Each wait ends by itself, and nothing that was saved is lost.

**Found by** three testers, all models, on real processes.

| How it showed | Cause | The fix that is left to try |
| --- | --- | --- |
| With the machine's packets lost, a read through `mount` or `nbd` failed after 319 s, and a mount's reader outlived SIGKILL. 0.7.0 took 16 to 20 s. | `snapshot.Reading` waits five minutes while offline, for laptops' restores. Only the S3 endpoint takes that away. | Whatever answers another program's request fails fast. |
| The link was cut while 14 dumps with `--park` committed. One to four said nothing, and exited 6 after 353 s. | `waitsOutCuts` in `internal/client/backup` does not look at `--park`. | With `--park`, an unknown outcome is told within seconds. |
| With half of another cell down at its site, a backup exited 5 after 306 s. 0.7.0 has this too. | By reading, the commit surveys the inherited tree at its own site only, and fails as unavailable. The client repeats that, and never tries without a parent. | What a commit cannot read of what it inherits ends as stale within seconds. |

**Test.** Each row has a test whose name begins `TestKnownBug_LI4_`. That of `--park` is in `internal/node/tests/limits`, and the others are in `internal/node/tests/direct`.
