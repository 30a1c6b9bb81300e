# Jobs, and how agents are heard

## The problem

A trial as a buyer found that the store worked and the fleet could not be run. Each machine had its own timer, and a missing path, a failed dump and a full quota all showed as "missed".
The aim is that 52,000 idle agents cost the cluster under one core.

## How an agent gets its orders

| Option | Verdict |
| --- | --- |
| A held connection for each agent | A request would arrive at once, but 52,000 connections need their pings, and all return together after a restart. Not built. |
| A call at a fixed interval | One that suits 52,000 machines makes a trial with three feel dead. Not built. |
| **A call, with the pause set by the node** | Each node of cell 0 aims at 20 calls a second, so the cost is the same for any fleet up to 96,000. Kept. |

## Where its word is kept

A two-site record takes 0.2 s, one change at a time, so reports cannot be records. A log of their own would put paths from errors on disk, where no erasure reaches them.
So they stay in one node's memory, and the agent repeats everything at each call. The price is that a restart forgets the machines that are off.

## The schedule

Two cron libraries were weighed. One skips a 02:30 job in spring, and both run a 01:30 job twice in autumn. The agent instead remembers when its last good run began, and owes a run
while a window has opened since. That one rule covers summer time, sleep, restarts and failures.

## A wrong guess

A node answers agents from a copy that is up to a second old, which seemed harmless. One run in eight of the test on real programs then waited for ever.
The likely cause is that the agent finished a new job within that second, called another node, was told that it had no jobs, and forgot the outcome.
Older orders could also have repeated a request. The agent now remembers removed jobs and recent requests, and `TestOlderOrdersNeitherLoseNorRepeatARequest` has both.

## Five thousand agents

`go test ./e2e/fleet -run xxx -bench Agents -benchtime 1x`, once, on 16 nodes of a machine with a load of about 150. The agents were goroutines of one process, with a new connection for each call.
While they idled the nodes used 0.43 cores in all. Their jobs' window was then moved to the next four minutes. Every agent ran once, the last with 55 s to spare, and the 150 planted faults each showed under their own cause.

## Fifty-two thousand idle agents

`go test ./e2e/fleet -run xxx -bench IdleFleet -benchtime 1x -timeout 20m` makes the calls of 52,000 agents: each with its own credential, on a new connection, after the pause that its node sets.
It does not run their schedulers, since one process cannot hold so many lock files. Sixteen nodes and the callers shared two cores.

| In one run | Calls a second | All nodes' cores |
| --- | --- | --- |
| No agents | 0 | 0.08 |
| Three minutes in a row | 184, 175 and 196 | 0.24, 0.22 and 0.24 |

No call failed, and `job status` listed all 52,000. A call costs the nodes 0.85 ms.
We had expected about 365 calls a second, which would add 0.15 cores. The measured rate is that of the longest pause, as if nearly all had called one site. That was not traced.
An earlier run shared its two cores with other tests while the agents started, and 2,900 calls failed. Their errors were not kept. It read 0.30, 0.32 and 0.23 cores.

## Files as people save them

A job, a cluster's plan, a recovery plan, an exclude list, a list of names and a client's config were each written again in the ways that editors, Windows and spreadsheets do, in 145 variants.
None was misread. Every YAML file that was refused had its line and its cause named. A policy has no file.

## What a tester found

An administrator alone could set `keep: 1s` for every source, which overrides their policies for all new backups (N59). A new `keep` now needs the approval that a policy would.
A machine with two jobs reads all its files each night (N60), since a backup's parent is the source's last and not that of its series. That is open, since the client alone cannot mend it:

| Option | Verdict |
| --- | --- |
| Name the series in `Begin` and `Hello`, so that the log pins that series' last backup | This is the fix. It needs a new field in the call and in the log's command. |
| Have the client open its series' last backup, and ask the index for each chunk that it keeps | Opening a backup is a restore. The audit trail would show one for each such job every night, which would hide the real ones. |
| Keep each series' root in the client's cache | The cache would hold a key to the backup, which would outlive its erasure (R15). |
