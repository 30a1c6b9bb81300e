# The door, and leaving an entry node

## The problem

At [full size](where-the-time-goes.md), a third of all waiting was at four entry nodes whose replicas were over 10 s behind the log. They answered pings and went on taking backups,
and 58,000 calls were repeated in one night. [Demotion](slow-nodes.md) catches a node that stands out in probes, and two of a cell at most. It does nothing for a client that is already there.

Lateness also added work. A node put all that had come into its next group, so on a thin link a group outlasted its 20 s and was sent again. With 16 times the clients, goodput fell from 125 to 90 backups a second.

## Choosing a node

A client cannot tell a slow node from a slow cluster by its own wait. [A fixed 0.7 s](bugs/V10-backups-stall-past-two-seconds.md) was tried before, and would double every call in a flood. These were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Say Hello to two nodes, and take the better promise | A handshake is a fifth of a small backup's cost. |
| Do so only if the first promises over a second | In a flood all do, so lateness adds work. |
| Entry nodes compare promises, and name a quicker one | Chosen. It takes three small calls every 0.3 s from a node that promises over 0.3 s. The Hello's answer holds at any node, so there is no second Hello. |
| Count an idle node as quick | In a stall of the whole cluster every late call would go there. A node must have finished a commit that began after the late call did. |
| Give the first try up on moving | It may be about to end. Both run, and the slow node drops the member from its queue when its caller leaves. |

The promise is the age of the oldest call under way, or the time that calls have lately taken if that is longer. One vast tree would make a healthy node look slow, so a call that a later one has overtaken does not count.

**Wrong guesses.**

- The first version asked all seven cellmates five times a second. On a starved node that was as much work as it could do.
- A call first asked again after three times its promise. A lagging node's promise is only a lower bound: one that said 0.8 s kept its clients for 2.4 s, in three simulated runs of five. Asking is cheap, so it now comes 0.4 s after the promise.
- By reading, a node would have held its groups back for the clients that it had just sent elsewhere, and so sent more away. It no longer expects them.

In simulated time, an entry node that takes 12 s over each group now holds no backup for 2 s (`TestBackupsLeaveAnEntryNodeThatTakesThemAndFinishesNone`). When all take 4 s, no Save is made twice.

## The queue

One window of bytes replaces the fixed queue of large puts, and bounds small backups too. It shrinks after a round of over 8 s and doubles after one of under 4 s. The rest waits where no deadline runs.

| Option | Verdict |
| --- | --- |
| Keep a second's work inside | A first night's backup takes 3 s at full size whatever the queue, so the window would close to its least. |
| One lane for all sizes | On slow disks a small backup would wait minutes for a large put. There are two lanes of one kind. |
| Say *busy* as soon as there is a queue | Clients repeat four times a second, and lose their order. *Busy* comes after 20 s of waiting, and takes 2 s itself. |
| Drop a source's [turns](sources-take-turns.md) for the door's fairness | One put at each of eight nodes is already more than the test of that promise allows, by arithmetic. The turns stay, come before the data, and go by the doors' waits. That mends [N31](bugs/N31-crowd-slows-other-sources.md). |
| Drop the stand-ins | A closing case would fail slow backups. Their ration stays, and a node that is late with over 100 allows none. |

## Restores in an election

Under 40,960 restores a cell changed leaders for some seconds, and restores gave up after 15 s. Losing both sites' votes for 45 s in simulated time does the same.
Longer patience for all failures would also delay the news that a site is down. So a node that can reach most of its voters marks the failures that an election explains, and only those are waited out. Leases are unchanged.

## Figures

These are nights of 5,200 small backups on sixteen nodes, which shared three cores with the generator. The machine's load was about 150, and each row is one run.

| A link of 5 Mbit/s | At once | Backups a second | Calls repeated | Chunks stored twice |
| --- | --- | --- | --- | --- |
| Before | 4,096 | 108 | 1,216 | 13 |
| The door and moves | 4,096 | 96 | 1,378 | 0 |
| And groups sized by the last one's pace | 4,096 | 103 | 189 | 586 |
| And no move to a node that promises over 4 s (kept) | 4,096 | 106 | 0 | 0 |
| The same | 256 | 127 | 0 | 0 |

**The door alone gained nothing there.** Its window was already wide when the link became thin, so a node's next group took hundreds and outlasted its life. A group now takes no more members than the last one's pace would prepare in 5 s, and 64 at least.
The chunks that were then stored twice most likely came of calls that moved between two long queues. No work is repeated now, but **goodput with 16 times the clients is still 83%**, and no better than before. That was not traced. Such a night takes 15 s on these cores with no fault at all.

| An entry node gets a tenth of the time, 256 at once | Healthy: backups a second | Starved: the p99 and the slowest, s | Backups a second | Chunks stored twice |
| --- | --- | --- | --- | --- |
| Before, first and fourth run | 566; 686 | 1.17, 1.86; 1.07, 1.55 | 506; 506 | 0; 14 |
| After, second and third | 551; 543 | 1.10, 1.34; 1.01, 1.60 | 496; 514 | 148; 312 |

The node is demoted in both builds, so moves add little, and both tries of a moved call may store its chunks. **That a healthy night costs under 3% is not shown**: both runs were slower than both of before, within a noise of 20%.
Frozen, narrow and lossy entry nodes, and 2,048 at once on idle cores, were not measured.

## What is left

- [V10](bugs/V10-backups-stall-past-two-seconds.md)'s test still fails, at 2.4 to 10 s against 11.5. Its last backups have no later one to overtake them, and the others were not traced.
- [P23](bugs/P23-slow-disks-finished-nothing.md) is untouched: the door cannot shorten a sync of the log.
- A new client still waits 0.4 s for a handshake with a demoted node before it dials another. It has no word of any node by then.
- A group that is under way when a link becomes thin can still outlast its deadline.

## The exact rules

A node tells each new backup how long it is likely to wait. That promise counts the age of the oldest backup under way, so it grows while the node finishes nothing.
Past 0.3 s, the node asks the cell's other entry nodes for theirs. If one promises under half as much, the backup goes on there.

A call that outlasts the promise by 0.4 s asks again. If one such node has lately finished a backup quickly, the call is cancelled and repeated there, once. The two tries make one backup.
When all nodes are slow, nothing moves.

A node takes on as much data as it can finish in 8 s. The rest waits, and credentials take turns. Restores pass that queue.
Once backups have waited for 20 s, new ones are told that the node is busy before they send anything, and keep trying for five minutes.
