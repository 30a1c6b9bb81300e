# N63: a job that saved hid one that failed

[I12](I12-silent-jobs-and-a-moving-latest.md) has the present state. What follows is as of 0.6.0.

A machine had two jobs, one for its files and one for a dump. The dump failed every night, and the report said "0 missed, 0 incomplete". No alert fired.
The report asked only whether a source had any backup in the window, and read the agents' word only to explain a miss. No release had it.

A source now counts as incomplete, with the cause, while the last run of any of its jobs has failed. So the dashboard shows it, and `BackupsUnsound` fires.

A tester broke that fix by stopping the agent (N63a). The timer took over the files, as designed, and the dump's last word stayed "saved" for good. So a machine that has jobs is also
incomplete if its agent has not called since the window began. A job that no longer covers it does not count, since a stopped agent cannot take its word back.

Expecting a backup of each series was considered and not built. It needs no agent, but it cannot tell a job that fails from one that was removed, or from a backup made once by hand.

What remains: nodes keep the agents' word in memory. After its node restarts, a failed job is not shown until the agent next calls, which takes up to five minutes if its machine is on. An agent that has stopped is forgotten at that restart.

The tests are `TestN63_AJobThatSavesDoesNotHideOneThatFails` and `TestN63a_ATimersBackupDoesNotHideAnAgentThatHasStopped`.
