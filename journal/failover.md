# A node killed or paused at the peak

## The problem

With a leader or an entry node killed at the night's peak, the slowest backup should take under 1 s, and under 2 s if the node is paused. It took up to 1.5 s and 3.3 s.

All figures are from `bench night --scale 0.4 --at-once 1024 --nights 2` with one of its four faults, on 16 nodes and 16 cores, with a new seed each time. Other work shared the disk.
A trial build wrote down every call that failed or was late, and each slow backup's groups and waits.

## Where the time went

The guess was the election. But **with no fault at all the slowest backup took 1.0 s**, at a median of 0.21. Its trace read: a group of 0.25 s, a wait of 0.43, and another group.
Cleanup had reclaimed a chunk whose index entry was still there. The backup found out by its claim, took the pack for one still being stored, and waited for it.
If it then lost the race to replace the entry, it went through a third group. A fault only added its own stall to that chain. After a pause some backups used up
their three groups and began again as large ones, which was the 3.3 s.

A killed leader's cell had a new one after 0.3 s, of which the election took a few milliseconds. The rest was ticks.

## What was built

The slowest backup in seconds, one run each unless more are given. Each row includes those above it.

| Design | No fault | Leader killed | Entry killed | Leader paused | Entry paused |
| --- | --- | --- | --- | --- | --- |
| Before | 1.01, 0.94 | 1.40, 1.50 | 1.14 | 3.26, 2.41 | 1.84 |
| Followers give a refusing leader up at once, and stand in turn. The wait for a winner's pack runs beside the backup's group | 2.19 | 1.17 | 1.09 | 1.78 | 2.22 |
| A lookup drops what this node's log shows as reclaimed | 1.00 | 0.89 | 0.97 | 1.77 | 1.83 |
| No wait for slots that this node's log shows as reclaimed | 0.72 | 0.76 | 0.97 | 2.22 | 1.78 |
| No wait for any pack that has outlived a cleanup | | | 0.72, 0.75 | 1.89, 1.51 | 1.90 |
| Followers give a silent leader up when the transport does (kept) | | **0.67, 0.78, 0.69** | **0.76, 0.75, 0.78** | **1.22, 1.67, 1.45** | **1.51, 2.35, 1.43** |

The second row's run without a fault was disturbed: its median was twice the others'. From the fourth row on, the build also has other changes to groups and entry nodes.
In the last row no backup failed, and every listing and restore matched. Earlier runs stopped before the restores.

The fourth row still had waits of 0.24 s, most likely where the other site had swept first. No timer was shortened. In simulated time a killed leader now stalls a proposal for 25 ms, from 300.

## What is left

**A paused entry node missed in one run of three.** The floor is what that fault's clients must wait. In the traces their calls failed after 1.2 s, which is a second's patience and the tick in which
the node was last heard, and their next try took a median backup's 0.26 s. That makes about 1.45 s, as in the two good runs.
The bad run was not traced. It alone ended with duplicates, 516 of 1.2 million chunks, so the likely cause is rows that the paused node had published for a pack that it never stored: each costs a further group.
A pack's ID could name its maker, so that a lookup passed over the unstored packs of a node that is down. That would take random bits from the ID, and was not built.

A shorter patience would buy the rest, and cost false verdicts on every overloaded night.

## What it costs

A shorter wait for a winner could leave more duplicates. On six contested cores, with a median backup of 1.4 s, two runs ended with 0 and 3 of 460,000 chunks duplicated, and two with the whole wait with none.

A refusal does not come of overload, and the transport's verdict already counted at the next tick, so no new reason to elect was added. Sixteen nodes and 4,096 clients on two contested cores, with a median backup
of 9 to 27 s, elected nobody after the start in two runs, against one election in two runs before. Nobody was demoted. For 1,000 processes see [slow nodes](slow-nodes.md#overload-must-send-no-probes).

## A node that is cut off from the other site

The [recorded check](recorded-check.md#the-last-runs-of-060) saw small backups stall for 4.3 s when a leader lost touch with the other site. Leading had nothing to do with it: that node was also an entry node.
A call to the twin tries one node after another, and each silence cost a second of its own. A suspicion already had the node ping its own cell, so that silences are waited for side by side. One of a node at the other site now has it ping that cell too.

In simulated time, with the entry node or the leader cut off under load, the slowest backup took up to 6.0 s in six seeds before, and up to 1.56 s in twelve after. The test is `TestANodeThatIsCutFromTheOtherSiteStallsBackupsTwoSecondsAtMost`.

## A pause at each step

The recorded check also saw two backups take 2.6 s under a paused leader. The load tests in simulated time had never shown more than 1.1 s, but a backup takes no time there, so their faults all fell between backups.
`TestANodePausedAtAnyStepOfABackupStallsItTwoSecondsAtMost` pauses either site's leader or entry node at each of four steps. All took 1.0 to 1.5 s, but for one of 1.9 s: the backup's own node had published its chunks and stopped before it stored them. The client sent them to the next node, which waited 0.4 s for that pack.

My first fix was in the groups' wait, and changed nothing, since the test's backup was a stream. The rule is now in the one place where all wait: nobody waits for a pack that is older than that wait and a silent node's second together. The slowest of 64 runs then took 1.51 s.
A node whose clock is over a second ahead of another's no longer waits for that one's packs, which can leave duplicates for later backups to give up.

The run of 2.6 s itself was not traced, so this is a cause and may not be the only one. A node that was slow or paused in the last ten seconds is also given a second or more of extra patience.
The aim of 1 s for pauses could not be met while a silence counted only after a second.

## Haste in a rush

A shorter patience for everybody would give false verdicts on every overloaded night. But in a rush, a node has just been answering within milliseconds, and thousands of backups wait for it.
So a process that is in a rush, and has not itself waited 100 ms for a processor, now gives a node up after one unanswered ping (`wire/rush.go`). A wrong verdict earns that node extra patience, which ends the haste towards it.
A client cannot see a rush, so it goes by what its entry node said of its load.

These are `bench night --scale 0.4 --at-once 1024 --nights 2` on an idle 32-core machine, in turn with 9ad4bd97. No backup failed. The runs were stopped before their restore checks.

| Paused | Slowest before, s | Slowest after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| The leader | 1.71, 1.31, 1.23 | **0.79, 0.94, 0.85** | 1.31, 1.14, 1.20 | 0.73, 0.65, 0.64 |
| An entry node | 1.58, 1.52, 1.59 | 1.35, 1.51, 1.50 | 1.38, 1.36, 1.43 | 0.84, 0.93, 0.83 |

The catalog cells held no election but the one for the paused leader, nor any in two nights on 1,000 nodes.

**The aim is met for a leader, and missed for an entry node.** In those runs a client knew only what it had been told the night before. It now also takes the word of its own Hello.
With that, on four busy cores at `--scale 0.07 --at-once 96 --no-cleanup`, the slowest took 1.43, 1.47, 1.79, 0.95, 1.00, 1.48 and 1.39 s, against 1.79, 1.52 and 1.42.
The last two runs were traced. Every backup that expected a rush gave up at 0.6 s, and ended by 1.03 s. The six slower ones had been told of none.

Haste for every small backup would close that gap with less code. It was not tried: every client on a poor line, and every node that stalls for 0.4 s, would then cause a retry.
[A later rule](night-short-of-cpu.md#what-was-mended) makes haste for every first call, but follows the handshake. The slowest backup then took 0.93 to 1.10 s.

## The exact rules

The leader keeps the voters spread over racks. It seats nodes that join, and drops nodes that have left the map. If another node is free, it replaces a voter that has been silent for 30 s. It waits only two to four seconds if the voter refuses connections, or if a second one is silent.

A leader confirms each read with only as many voters as make a majority, the quickest first. A busy leader does the same with entries. The other nodes then get theirs within 50 ms, or as soon as they need them.
If a voter of that majority stalls, the log waits that long once, and another takes its place.

| Sign | What follows |
| --- | --- |
| A node refuses a connection | Its callers turn to other nodes at once, and tell the cell and its twin. |
| The leader refuses a follower's call | The follower tells the voters. Each that is refused too gives up on the leader at once, and they stand for election in turn. |
| The leader is silent while something waits | The same, after 0.9 s. An idle cell notices within 5 s more. |
| A node that owes an answer is silent for 0.4 s | Its caller tells the cell and its twin, which ping it too, so that they wait side by side. |
| It is silent for 1 s | It counts as down until it answers. A node that was lately slow to answer gets up to 4 s more. |
| It is silent for 0.4 s in a rush | It counts as down already. A node is in a rush while it takes over about 130 calls a second and has processors to spare. A small backup expects one for its first call, and for a second more if its entry node says that it is busy. A client waits at least six times as long as its handshake took, up to the usual second. |
| A node answers pings, but gets no further with a client's call for 5 minutes | It gives the call up, and the client repeats it at another node. The log says `a call got no further`, with the node's goroutines. Long work, such as `gc`, `check`, cases, queued puts and calls between nodes, gets a day for each step. |
| A read or write of a shard fails or lags | That node is asked last for 2 s. |
| A node is down for 10 s | Its shards are rebuilt on other nodes, [up to 10 minutes later](../docs/storage.md#what-repairs-itself) if it has many and is the only one down. Its key shards follow after 20 s. |

A follower that loses its leader starts no election while most voters still hear it. Time in which a node itself gets no
processor hardly counts as another's silence.

| Fault | Result |
| --- | --- |
| The disk of a node's data, keys or state folder hangs | The node writes to each every 5 s. When one has not answered for 40 s, its process ends, and the next serves only once all answer. Until then, calls that need that disk wait. |
| A running node's state folder is removed, or has a disk mounted on it | The node confirms no erasure, starts again within seconds, and reads what is there. `status` names a state folder that fails, or that has had no room for a file. |
| A node cannot reach the twin, and others of its cell can | It turns backups and changes away to them, and `status` names it once it has noticed. A leader hands the leadership on within about half a minute. |
| The network splits the cell | The side with most of the voters goes on. The other refuses restores, new backups and changes at once, and sends on the backups that it was working on. What has three shards out of reach is read from the twin, unless `--site` forbids it. |
