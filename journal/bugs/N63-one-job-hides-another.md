# N63: a job that saved hid one that failed

A machine had two jobs, one for its files and one for a dump. The dump failed every night, and the report said "0 missed, 0 incomplete". No alert fired.
The report asked only whether a source had any backup in the window, and read the agents' word only to explain a miss. No release had it.

A source now counts as incomplete, with the cause, while the last run of any of its jobs has failed. So the dashboard shows it, and `BackupsUnsound` fires.

Expecting a backup of each series was considered and not built. It needs no agent, but it cannot tell a job that fails from one that was removed, or from a backup made once by hand.

What remains: nodes keep the agents' word in memory. After its node restarts, a failed job is not shown until the agent next calls, which takes up to five minutes if its machine is on.

The test is `TestN63_AJobThatSavesDoesNotHideOneThatFails`.
