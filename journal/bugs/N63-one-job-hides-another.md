# N63: a job that saved hid one that failed

Fixed. [I12](I12-silent-jobs-and-a-moving-latest.md) made nodes remember agents across restarts. In 0.8.0 the report [judges each job by its backups](../judging-the-night.md), and the rules and the two report tests below have gone.

**Found by** a tester of the agent (a model).

**What was left.** Only the node that an agent called knew of it. With that node down or emptied, a stopped agent was not reported.

**Fix.** Each node of cell 0 copies the others' rosters, at both sites. A copy is dated from the moment at which it was asked for, so that passing it on never makes a silent machine look fresher.

| Option | Verdict |
| --- | --- |
| A keyed record for each machine | 52,000 changes at both sites, one at a time and each with an audit entry, and none in a cut. It would say nothing of the jobs. |
| The agent calls more nodes | Only new agents would, and disks that are replaced one by one still lose all. |
| Nodes push their news | A paused receiver would date it too late, and a sender must notice each emptied node. |
| **Nodes pull** | Chosen. An emptied node asks for everything by itself. |

**Cost.** Level 3. While any job exists, each node makes one small call to each other every 5 seconds, and holds the whole fleet in memory. A machine's last word can be lost with its node in those 5 seconds.

**Test.** `TestN63_AStoppedAgentIsReportedWithoutTheNodeThatItCalled`. It replaces a test that emptied every node which had a roster, as all now have.

## As of 0.6.0

A machine had two jobs, one for its files and one for a dump. The dump failed every night, and the report said "0 missed, 0 incomplete". No alert fired.
The report asked only whether a source had any backup in the window, and read the agents' word only to explain a miss. No release had it.

A source now counts as incomplete, with the cause, while the last run of any of its jobs has failed. So the dashboard shows it, and `BackupsUnsound` fires.

A tester broke that fix by stopping the agent (N63a). The timer took over the files, as designed, and the dump's last word stayed "saved" for good. So a machine that has jobs is also
incomplete if its agent has not called since the window began. A job that no longer covers it does not count, since a stopped agent cannot take its word back.

Expecting a backup of each series was considered and not built. It needs no agent, but it cannot tell a job that fails from one that was removed, or from a backup made once by hand.

What remains: nodes keep the agents' word in memory. After its node restarts, a failed job is not shown until the agent next calls, which takes up to five minutes if its machine is on. An agent that has stopped is forgotten at that restart.

The tests are `TestN63_AJobThatSavesDoesNotHideOneThatFails` and `TestN63a_ATimersBackupDoesNotHideAnAgentThatHasStopped`.
