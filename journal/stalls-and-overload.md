# The slowest backups: silent nodes, repair and floods

Real processes shared their machine with other heavy work, at loads of 50 to 600 on 32 cores.

## One silence, one wait

On real processes a paused node cost a backup one or two steps of a second ([the shard store](shard-store.md)).
Wall time there says little, so `internal/node/stall_test.go` runs eighteen whole nodes in simulated time, where a
stall is made of waits alone. It has no delay between the sites. Eight seeds for each fault, half on a nearly idle
cluster; the slowest backup, in seconds:

| Fault | Before | After |
| --- | --- | --- |
| A node paused | 1.48 | 1.40 |
| A leader paused | 2.13 | 1.15 |
| A leader killed | 0.54 | 0.53 |
| A kill and two pauses within 0.6 s | 2.35 (seven seeds) | 1.45 |
| The client's gateway is the leader of an idle cell, and is paused | not run | 1.49 to 1.53 |

With 24 seeds for each fault, the slowest took 1.53 s.

A backup passes through several nodes, and each waited its own second, as did each of a node's four connections to
another. These options were compared by reasoning:

| Option | Why not, or why |
| --- | --- |
| Hedge calls to a cell | It doubles work when nodes are only slow. The loser may still be reading a buffer that its caller reuses. Calls to one node, such as the leader, cannot be hedged. |
| Tell others that a node is down | One node with a bad cable could strike out any other, and compaction skips nodes that are down. |
| Tell others to ping it | Chosen. Nothing is sent unless a ping has gone unanswered. |

After 0.4 s of silence a node tells its cell and the twin. Each receiver pings, counts those 0.4 s towards its own
patience, and pings cellmates that it has not just heard from. It acts on one doubt of a node in two seconds. A client
tells only the node that it moves to, after its full second, so that a slow night gets no more handshakes.

On sixteen real processes with 20 ms between the sites, at a load of about 170, none of 191 backups failed. The
slowest of 20 KB and of 6 MB took 0.92 and 1.18 s with a node of the other site paused, 1.29 and 1.48 s with another,
1.12 and 1.20 s with one of the client's site, and 1.58 and 1.74 s with a kill and two pauses. One run each.

One slow answer used to earn all nodes up to four more seconds of patience. Now that takes two slow nodes.
**The limit that remains:** on a machine so starved that several nodes answer late, a pause still costs up to five
seconds. From outside, it cannot be told from slowness.

The test also found a batch of key shards being written to a file that had been closed.

## Repair in the nightly window

After a node was wiped, the nodes' processor time doubled for two nights. We first suspected shards. But a node also
holds a shard of three keys in four, and rewriting a key takes two log entries and six writes. Both repairs now rest
sixteen times as long as they work while the node serves over 20 requests a second, unless two shards are gone.

With 2,000 keys in simulated time, repair takes 0.41 s on an idle node and 5.1 s on a busy one. At first the rest
followed measured time alone, and quick steps earned almost none; a step of 512 keys now counts as 0.1 s at least.

A tenth of the night, with a node wiped after night 3, did not show the doubling even on the old code: night 5 took
18.9 processor seconds against night 2's 20.2, and on the new code 22.2 against 18.9. Those nights last a second or two.
**So the gain at full size is not measured, and neither is the keys' share of the cost.**

## Floods, and clients that stall

`internal/node/overload_test.go` gives each node 1 MiB for clients, and sends ten times what fits.

- 160 clients that fell asleep in the middle of a request held all the room, and would have for two minutes. A restore
  failed after a minute of *busy*. Restores now have their own budget, and a full node drops clients that have been
  stuck for two seconds. The restore ends before any of 160 backups, which all commit, after 1,381 retries.
- A read is a small request with a large reply, so the budget let in thousands before the first reply counted. This was
  found by reading. A large reply that finds no room is now dropped, and its client is told *busy*.

On real processes, 10,400 first backups at once (five times the usual, at a load of about 500) failed: "it does not
answer". A client dials more nodes while the first is silent, so late handshakes bred more of them, and it gave up after
four seconds. Now it drops the dials that lost, does not hedge while it is short of processor time itself, and waits a
minute for nodes that take connections. The same night then committed every backup in 15 s with 5,570 retries, and no
node passed 400 MB. The load was only 50 to 140 by then, so the two runs do not compare well. The second night ended
when the load generator, one process, ran out of file descriptors.

A restore still gives up on silent nodes after four seconds, and handshakes have no priority.

## A stall of the whole cluster

One fault-free night once took 19.7 s with a p99 of 6 s. To see whether the cluster prolongs a stall, all sixteen nodes were
stopped for 3 s inside each window of a night of 15,600 backups, on twelve contested cores. There was no election, and no node was set aside.
But every waiting client dialled ever more nodes, until 2,048 of them had each begun a handshake with all sixteen.
A backup now adds nodes singly, at growing intervals, and takes a silent node that has answered after all.

| Nights 2 and 3, one run each | Slowest backup | The nodes' processor time |
| --- | --- | --- |
| Before | 6.7 and 9.3 s; in an earlier run 10.3 and 11.6 s | 62 and 84 s; 87 and 93 s |
| After | 5.9 and 5.2 s | 51 and 44 s |
| No stop, but 24 writers syncing for 3 s | 2.5 and 3.4 s | 33 and 49 s |

This may be what happened that night; nothing was recorded that could prove it. After a stop, a leader sometimes
takes a voter for dead and swaps it for a learner, which costs two log entries. On these contested cores the
first night's slowest backups took 10 to 38 s, with or without a stop: see [floods of handshakes](floods.md).

## Uploads whose client is gone

A killed client held `gc --wait` up for the whole upload timeout. These options were compared by reasoning:

| Option | Why not, or why |
| --- | --- |
| A shorter timeout | A laptop that sleeps for two minutes would lose its backup. |
| End it when its connection closes | Clients close connections whenever they change nodes. |
| Log the hang-up, and shorten the timeout | A node of the first release would apply that entry differently. |
| The leader asks the gateways when they last served it | Chosen. Nothing new is logged, and a connection that only fell silent keeps the timeout. |

In simulated time `gc` now takes 65 s after a kill. On separate machines, with the default timeout and clients being killed
throughout, the history check passed, but its one `gc` took 286 s of the 300 allowed. Each cycle waits for the latest
kills, and two changes of leader started the minute again. A new leader now uses what the gateways know; that has not been timed.

The first version ended live uploads in a flood: at a load of 750, clients went unheard for over a minute. It now does
nothing while a cell has more than 256 uploads under way.

## Ten times the load

Four generators ran 5,120 backups at once each, on twelve cores that they shared with the nodes and with other heavy work.

| Run | Failed with | Cause |
| --- | --- | --- |
| 1 | "it does not answer", within 45 s | A call that had been sent lost the mark of a silent node, so it had 10 s of patience and not a minute. |
| 2 | Broken connections, and silence after a minute | Two failures 10 s apart used up that patience, and the minute counted from the start of a call, not from its first failure. |
| 3 | "the cluster ended the upload" | See above. |
| 4 and 5 | "it does not answer", at two generators of the four | Not found at the time. We guessed at a whole minute of silence, wrongly. |

Run 5 also left out of a client's minute the time that a node had spent on a call before it broke. That did not help, and was dropped.

[Floods of handshakes](floods.md) has the causes, and the runs that passed.

## Slow is not down

Eight backups of one 32 MiB file failed while four nodes were restarted in turn, at a load average of 1,200. One core shared with six busy loops did not reproduce it in ten tries,
and nor did `nice`. Stopping each node for half a second on average, after every 15 ms of running, did, at once: two of eight failed, after 19 and 48 s.

The causes were "fewer than 6 of the cell's nodes take shards: east-1 is catching up", since nodes that are restarted in turn then all catch up together, and a call to the twin that ran out of its 20 s.
Either way the upload gave up after ten seconds of failures, as it should for a cluster that is down. "The node is overloaded" was not reproduced. It too ended a backup by a fixed patience, of a minute.

| Option | Verdict |
| --- | --- |
| More patience for every upload | A backup to a cluster with a dead site would take minutes to say so. |
| Call these errors "busy" | Many paths give them, and a client stays with a busy node, where it must leave a failing one at once. |
| Before giving up, ask whether all but two nodes answer at each site | Built. If so the call starts afresh, for up to five minutes. It adds 4 s to the failure when a site is down. |

The first version asked for six nodes, which in a cell of eleven can be no quorum. With the same starvation all eight backups were then saved, in 87 to 149 s.
They left 86 second copies among 622 chunks, which `duplicate_chunks` gave exactly. One night later, with those backups erased, it gave 0, and the site held 0.4% more than after a single backup: the eight sources' own trees.
