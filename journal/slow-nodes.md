# Nodes that are slow but alive

On separate machines, one disk capped at 20 operations a second made backups take up to 14 s, and 30% packet loss at one
node up to 7 s. The transport judges a node only by silence, and neither node was silent for long.

`internal/node/slow_test.go` brings that into simulated time: syncs that queue at 0.45 s each, a disk that hangs,
0.3 s of delay, and a loss of 30% with TCP's doubling waits. The ailing node is a gateway, a twin and a holder of shards
at once, and in half of the runs the leader.

## Who decides

These were compared by reasoning.

| Option | Why not, or why |
| --- | --- |
| Hedge every call | It doubles the work of a busy night, and a gateway or a leader cannot be hedged. |
| A node times its own disk | It knows nothing of its link, and cannot tell that all disks are slow. |
| Compare the times of real calls | Their sizes and their nodes' roles differ too much. Here they only raise suspicion. |
| The kernel's counts of resent packets | Linux only, blind to disks, and not simulated. |
| Trials by cellmates, against each other | Chosen. It costs nothing until a call lags, and half the cell must agree. |

The verdict is not logged: the log may be what is slow, and no answer depends on it. It is also not *down*, because repair
rebuilds a down node's shards and compaction skips it. Calls under way fail once, as if the connection had broken, so no
caller needed a new path.

## What the first versions missed

| Seen | Cause | Change |
| --- | --- | --- |
| A lossy leader went unnoticed for 1.5 s, and a backup took 2.6 s. | Only its own calls lagged. The others were waiting for nothing. | A node whose calls lag asks to be tried. |
| A node stepped aside 2.5 s after its cell had decided. | The verdict failed the calls that carried the accusations to it. | Whoever reaches the verdict tells it. |
| A new client spent 2.6 s at a lossy node, in one run of 160. | The session ticket came in a packet of its own. Arriving late, it earned the node more patience. | The ticket leaves with the first answer. |
| With three voters dead, elections took 9 s and the slow node won. | Its vote was needed, and each term ended before its disk had written it. | Longer terms did not help. A slow voter now changes places with a learner. |
| A healthy node was set aside in one of the first two half-size nights, at a load of about 70. | Probably its wait for a processor; the trial was not recorded. | Each end measures that wait, and it is no evidence. |

After the last change, five half-size nights on twelve contested cores, at a load of about 150, held 1,423 trials, and
no node failed one. That is about seven trials a second in all, of 48 small calls and four syncs each.

## Figures

The slowest backup of a run in simulated time, in seconds, from the best run to the worst:

| Ailment | Before, 8 runs | After, 20 runs |
| --- | --- | --- |
| Slow disk | 2.6 to 15.5 | 0.3 to 1.5 |
| Hung disk | 30 to 100 | 0.6 at most |
| Slow link | 1.5 to 7.5 | 0.3 to 1.2 |
| Lossy link | 3.2 to 14.8 | 0.2 to 1.4 |

Then came sixteen one-core machines, with 48 clients and a median backup of 0.3 s. Each figure is one run.

| Fault | At first | With the node timing its own log | With the trial going on |
| --- | --- | --- | --- |
| A follower's disk at 20 operations a second | 0.95 | | |
| A leader loses 30% of its packets | 0.97 | | |
| The front, a follower, sends 0.3 s late | 1.6 | | |
| The front's disk, as leader | 3.4 | 2.1 | 0.90 |
| The front's disk, as follower | | 0.64 | 0.91 |
| The front loses packets, as leader | 4.1 | 1.7 | 1.2 |
| The front loses packets, as follower | 3.2 | 0.81 | 0.84 |

Simulated clients spread over all nodes, and real ones had learnt to meet at the cell's front. Nobody else was writing
shards, so no call showed the front's disk. A node now asks to be tried when its own log lags. The trials' records then
showed that 23 ms of waiting for a processor acquitted a node whose sync had yet to end; the trial now goes on.

Neither change explains why the lossy front did better, so **expect 3 to 4 s now and then**. Real TCP on a busy connection
mends many losses in under 0.15 s, and the node then passes its trial. Simulated loss is harsher, and so easier to notice.

## When all disks are slow

The test that slows every disk at once failed about one run in fifteen, in two ways. The leader has the most syncs queued, so its
probe took 1,970 ms against the others' 450, and it was set aside. In another run nobody was accused, but the cell lost its leader for six seconds,
most likely because the leader found its own disk behind the majority's. Both rules allowed a fixed multiple of the usual wait. Where the usual wait is itself long, they now
allow the square of that multiple. 236 runs of 236 then passed. The two rules have since become one, `site.Allowance`, with the trial's multiple of four.

## A verdict stuck behind a lost packet

The lossy link's test failed about one time in a hundred, at 2.0 to 2.6 s. Traces showed the cause. The first node to notice probed over the very connection
that was waiting for a lost packet, and needed an answer on it before it could vote. Its cellmates began only on that vote. When the packet was lost three times over, the round ended with no verdict.
Now the first node asks the others to probe as soon as the suspect is late and the controls are not. Only a node that saw a call lag asks, so requests do not echo.

| Simulated runs of the lossy link | Runs | Demoted after (median, 97th percentile) | Slowest backup (median, 97th percentile, worst) |
| --- | --- | --- | --- |
| The others wait for the first vote | 382 | 0.99 s, 2.05 s | 0.68 s, 1.5 s, 2.64 s |
| They probe side by side | 430 | 0.77 s, 1.1 s | 0.53 s, 0.94 s, 1.2 s |

## Overload must send no probes

On 1,000 processes a night made 143,000 probes and requests for them, and 32,000 pings. Any call that lagged made seven cellmates probe, at 48 calls each, and on a saturated disk
every call lags. The pings were repair's: every node asked after every cellmate, every two seconds.

Now a node times the calls and log writes that it makes anyway, and each is the yardstick for the others. Calls were counted by method in a trial build, on 1,000 processes on 16 cores,
with `bench night --nodes 1000 --scale 0.4 --nights 2`. Each row is one run, and other work shared the disk.

| Design | Probes in night 2 | What was wrong |
| --- | --- | --- |
| A lag counts if it stands out from the median cellmate's | 39,000 | A stall of the shared disk made every follower suspect its own. One simulated lossy leader in twelve took 2.6 s, having spent its ration of suspicions on others |
| Controls start only once the suspect is late | 43,000 | **Twelve healthy nodes were demoted.** Most likely the controls missed the stall that the suspect had met |
| The suspect alone is probed first, and then all afresh | 29,000 and 43,000 | In a stall every suspect is late. A follower's calls touch no disk, so they were no yardstick |
| That first round has one control, and a late control raises the bar | 7,300 | Requests to be probed still started whole rounds |
| Requests go through the first round too (kept) | 0, in each of three runs | |

Other changes made the last three runs' nights half as long, so they were less overloaded than the first four. Two were counted apart from their start: they sent 26 and 13 probes in the first night, and elected and demoted nobody in either night.
The start of the 1,000 processes still sends 25,000 to 35,000, once, most likely because nodes that are still starting do lag.

Whoever finds a node stopped now tells its cell, so repair learns of a death from the leader's heartbeats. A ping after 30 s without word covers a lost message. Pings fell to 2,000 a night at most.

The first round costs a slow node's clients some time. The slowest backup in simulated time, over ten runs each of a leader and of a follower: slow disk 0.65 s, hung disk 0.72, slow link 1.07, lossy link 1.41.

## A host that starves its node

On 1,000 nodes over 128 machines, one host lost 58% of its CPU to its hypervisor. Its entry node, and two at the other site that called it, each queued 6,000 backups. Nobody demoted it, since probes excuse a wait for a processor.

| Option | Verdict |
| --- | --- |
| Count that wait in the probes | An entry node that is only busy would be demoted, and then the next one. |
| Let a node with a backlog send clients on | The same, and the twin's calls would still come to it. |
| Ask the kernel for stolen time, and for the threads' wait in its run queues | Built in a2e3dc86, and removed in b5836e3d. A node that only fills its own cores should show little of either. |

A node whose work took three times as long as it ran, for two seconds, told its cell for a minute. Only cellmates on other hosts voted it slow.

The trial build lifted that last rule. For the second night of `bench night --scale 0.6 --no-cleanup`, one entry node shared four of 32 idle cores with twelve busy loops. The builds ran in turn.

| | Window, s | p50, ms | p99, ms | Nodes' CPU, s |
| --- | --- | --- | --- | --- |
| Before | 6.91, 6.45, 5.94 | 422, 393, 362 | 779, 717, 751 | 43, 41, 41 |
| After | 4.96, 5.31, 4.87 | 269, 274, 269 | 718, 823, 762 | 52, 51, 51 |

One node was demoted each time. Its clients still shook hands with it before they were turned away, which is the likely cause of the extra CPU.
Where no cellmate has cores to spare, demotion gains nothing: on four busy cores both entry nodes were demoted, and the window went from 10.7 to 12.7 s, in one run each.

**On separate machines it did harm.** In nine minutes on 128 noisy hosts there were 214 demotions, 66 hand-overs of a leadership and 386 changes of members. The night was far slower, and cleanup failed in the hand-overs.
I had assumed that starvation is rare and lasts, and the run on four busy cores should have warned me. By reading, the rule had three faults. It did not ask whether the node was behind with its work.
A cellmate that was not in a rush had no reading, and voted as if it were well off. And demotion also moves votes and the leadership, when only clients and the twin's calls needed to move.

So the problem is open: one starved host can still set the pace of a night.
