# MA6: A machine's backups stopped in silence

Fixed in 0.9.0.

**Found by** two testers (models), one of whom read the units against systemd's manual.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The agent ended for good once its log's reader had gone. | It died of SIGPIPE, which `Restart=on-failure` takes for a clean stop. | [Every long-running program starts in one way](../one-way-to-start.md), and its unit always restarts it. |
| After a removal and an install, the agent and the timer were enabled but stopped. | `postinst` started them only without an old version, which dpkg gives after a removal too. | It starts whatever is enabled, the endpoint too, and also after a removal that was called off. |
| Nothing saved a path that was added to the timer. | The agent read `PATHS` once, and went on having the timer stand down. | The standing down is deleted. So the timer's `--lock` cannot lapse either (MA9). |
| A job that a reboot had interrupted never ran again. | It waited while any other was owed, and a job that outlasts its `every` always is. | It waits for each other job once after the agent's start. |

**Tests.** `TestMA6_*` in `packaging`, `internal/operator/agent` and `e2e/fleet`. The Windows service's test looks for a command's words in the log (MA7).

The script `timer-skips-a-path-added-later` can no longer tell, since it first needs the timer to stand down. `TestMA6_TheTimerSavesAPathThatIsAddedBesideAJob` replaces it: after a job has saved the old path, the packaged command must save the new one, and its unit may have no condition. The tests of the standing down (I5, N66 and F243) went with it. The script for the interrupted job takes 32 minutes, and was not run. `TestMA6_NoJobStarvesAnother` plays it on the scheduler.

**Cost.** An upgrade starts an enabled agent that somebody had stopped. Jobs still run one at a time, so one run that lasts for days holds the others up.
