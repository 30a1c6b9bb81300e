# Old and empty disks (R16)

## The problem

Raft assumes that a node remembers what it acknowledged and whom it voted for. A data folder that was restored from a copy, emptied, cut short or rotted breaks that, and the node often cannot tell: a rotten last record looks like a torn write.

So we stopped trying to tell. Every start is treated as a possible rollback. That made the rest simple: the log reader keeps what checks out and fits the state, and drops the remainder with no special cases.

## Seven voters, not five

The plan was five voters and a poll of four. Any commit is on three, four answers include two of those, and one of the two may be rolled back. But a cell of eight is meant to survive any two nodes, and after a power cut that takes two voters with it (10 of the 28 pairs), only three answer. The options:

| Option | Why not |
| --- | --- |
| Start from three answers | They may include just one holder of a commit. If that disk is old, the commit is gone and nobody knows. |
| Count learners' answers | They prove nothing unless commits wait for learners. Then the best log may be on a learner, which cannot stand for election, so voters would have to fetch from it. That is a second quorum system beside Raft's. |
| Ask the twin | It knows of commits and erasures, but not of uploads, epochs or sweeps, which are each site's own. And a site must start with its twin down. |
| Seven voters | Commit on four, poll five: two overlap. Every node syncs every entry anyway, so it adds no messages and no writes. |

We chose seven. The cost is that a forced start takes four survivors.

## Keeping the Raft ID after a rollback

The plan was a new ID for any node that lost acknowledged entries. But three rolled-back voters, or four, would then all leave at once and take the quorum with them while the leader still had everything. The ID only matters because the leader's `Match` never goes back. It is reset by a new term, so the leader forces one, which takes a round trip. The poll's floor already makes the old ID safe. A node with no log or no state still takes a new ID, since there the loss is known.

Raft's heartbeat carries a commit index that the follower takes on trust. Clamping it to the follower's last index avoids the known panic but is not enough: an old disk can hold other entries at those indexes. Our heartbeat names the index and term that the leader believes were acknowledged, and the follower checks both.

A poll also waits for the leader that the voters follow. That leader may still count an acknowledgement that the node has since lost, and its answer is what puts the entry under the floor.

## Other decisions

- The poll is judged against the best log's committed members and its pending ones. With only the node's own list, former voters with legitimately old logs plus one rollback could form a majority.
- The floor counts whole logs only from nodes that can stand for election. A learner's uncommitted tail would otherwise block every candidate.
- A forced start raises the term's high 32 bits. A returning node from before may have applied entries that the cell gave up, and Raft would accept it silently, so it drops its history.
- A store that fails to open is called damaged only if the error is not the system's own, and is moved aside, not deleted. The first version would have taken "lock held by this process" for damage.

## What the tests found

The random test crashes, cuts off, rolls back, empties and rots nodes under load, with lost and repeated calls. Two of the first 400 seeds hung (71 and 163). A rolled-back follower rejected an append, Raft would not go below `Match`, and it offered the same entries again at once. In real time the next heartbeat ends that; in simulated time the spin never let the clock move. The leader now keeps such a rejection from Raft and sends the heartbeat at once. Seed 163 hung again without the fix; both passed 25 runs with it.

Seed 214 flipped a bit in a block of deleted keys. The scan at start skips those, so the node joined, a compaction met the rot and stopped it, and the next start would have done the same. Opening now checks every block of every file. Pebble's `CheckLevels` did that in 4.8 s for a million backups (7c35fa8); checksums alone, beside the scan, take 1.7 s.

The rot test also hung once. We slept in Pebble's error callback to slow its retries, and that runs under the lock that `Close` needs. A failed store ends the process anyway, so the sleep is gone.

Four planted bugs each fail the suite: no floor, a poll one answer short, no `fdatasync`, and unchecked heartbeats.

Two flaws were found by reading. A proposal that was applied inside a snapshot never got its result, because the leader dropped its repeats. And Pebble's fatal error during `Open` hung the start.

## A whole cell on old disks

The poll cannot see this, so the cell [compares itself with its twin](rebuild.md), and serves reads alone while it cannot.
Its leader polled for the twin's return, through connections that remember a node as down for a second, or five after a lost
handshake. In that gap the cell restored erased backups. One node of the twin also passed on only backups, not revocations,
cases or the trail. And the cell said "no such backup" of one that it had forgotten, which an erasure request counts as done.

| Option | Verdict |
| --- | --- |
| Poll faster | Shortens the gap and leaves it. |
| A returning twin announces itself before it serves | A link that returns tells nobody. |
| The node that is asked adopts from the twin itself | Its commands could land after the leader has opened the cell, amid new changes. |
| The node that is asked dials the twin anew, and waits until its leader has adopted that much | Built. Calls share a look. It costs a second a call while the twin is silent, and only in a cell that has restarted without it. |

Such a cell also refuses to begin a change or to search for a patient's files, and says that a backup is gone only if it holds
the tombstone. `TestR16_TheFirstAnswerAfterTheTwinsReturnIsCurrent` asks five questions at the instant of four kinds of return.
0.2.0 gave a stale answer in 19 of the 20.

## High-water marks

Take two histories. In the first, east is imaged while it is down, west is destroyed, and east starts. In the second, east runs
on after the image, a backup is erased, west is cut off, and east starts from the image. East's disks and all that it hears are
the same in both, and promise 1 requires it to restore that backup in the first. We concluded that this could not be closed, and
shipped it as a limit. That was wrong twice. The client may reach west when east cannot, and in a check of the release it did, and
still got the erased backup. And the usual rollback is of the data disks, while each host has another disk that remembers.

So the client now asks the other site about any answer that was given alone, and each node keeps a mark outside its data folder.

| What the mark holds | Verdict |
| --- | --- |
| A log index | An old cell's log grows by elections and audit entries until it passes the mark. A cell rebuilt from its twin has a new log, and stays behind for ever. |
| The last erased ID | Keys are destroyed in another order than erasures are logged, so having that tombstone does not imply the earlier ones. |
| Every erased ID | Would let an old cell serve the rest, but grows without bound, and the cell has forgotten locks and holds too. |
| The catalog's count of removed backups | Built. The counter was there already. A cell alone cannot raise it, copying tombstones does, and one number covers any number of erasures. |

The count rides on the call that destroys key shards, and each node syncs it beside that batch's wipe. Two hundred erasures at
once cost each node 3 syncs (`TestAWaveOfErasuresSharesTheMarksSyncs`). All but two nodes must answer that call, so any three
marks include a current one. Expiries count too: they take the same path, and a cell that lacks one is as surely old.

Being level with a sound twin opens a cell whatever its count. The twin that decides an erasure counts it before the home has, so
after a rollback the count can stay short until the home asks again, and waiting for it would need an operator for nothing. Two
sites that are both behind their marks do not open each other. The first version of that had them wake each other in a loop,
which showed as a test that took 44 s of CPU and not 1.

What remains: marks that went back with the disks, or are gone, while neither the cell nor the client reaches any node of the twin.
Only a third site or a person at each start could close that, and a person would stop restores after the likeliest disaster, a
power cut with the link down.

## A twin that was replaced

Nodes only ever fetched the map, from nodes that their own map named. An emptied cell has the map in its configs, so once its twin
had been replaced it could ask nobody, though the twin called it every second. The answer to a fetch now carries the node's version,
and a caller with a newer map hands it over. That alone fails if the old cell's date is so old that its working certificate has
expired for the caller, so the state folder keeps a copy of the map as well. With neither, `node config` gives the node a newer map.

## A failed sync

Linux marks the pages of a failed sync as written. The log's reader synced what it replayed, which therefore stored nothing, and
the same held for a wiped key slot. Both now write the bytes again first, as the shard store did. Only the log's newest segment
needs it, since no later one is begun until that has succeeded. `disktest.Cached` models this.

## Timeouts are not verdicts

A read waited 3 s for the twin to say whether it had a missing chunk, and then called the chunk lost. Failing the whole read as
unavailable would have kept the rest of a backup from a user whose other site is silent for good. So a reply has a third answer for
a chunk, out of reach: the rest is restored, and the exit is 5. A chunk is lost only if the twin says so, or all its nodes refuse
connections. `check` marked backups damaged by the same read. We went through every other timeout, and found one more: `cell replace`
and `site replace` took a cell that needed over 3 s to answer for lost.

## Known limits

- Two unnoticed rollbacks among the five that answer can lose commits. No poll can see that.
- A vote or an acknowledgement sent just before a rollback can still be in flight to a node that the poll missed. Closing that fully needs crash vectors in every message.

## Leader loss and idleness

Followers do not tick. One that needs the leader counts 100 ms ticks of silence, asks after it at two, tells the voters, and gives up at nine, or at once if its calls are refused. Ticks, not time, so that a node starved of CPU does not blame its leader. An idle cell of eight makes 3.5 calls a second.

On 16 real processes, with the machine shared (load average about 100 on 32 cores), a backup begun right after the leader was killed took 558 ms, and 1,175 ms after a pause. It took about 80 ms otherwise.

## What was under way during a rollback

Two holes were known only by reasoning. Whole-node tests (`node/catchup_test.go`) then showed both.

**A held command.** A paused node of the twin woke with a Decide from the home's lost history. The first test held a commit, and passed: the home ends
every upload that it has forgotten, and that abort reached the twin first. A held erasure removed the backup at the twin alone.

| Option | Verdict |
| --- | --- |
| The twin's node checks before it proposes | It can be paused after the check, so only the log can judge. |
| A counter in the home's log, raised by each comparison | It goes back with the disks, and a deposed leader's late raise would shut the living home out. |
| Fence only decisions | A held Join would open an upload that no home ever ends, and cleanup would wait for it. |
| A random token in the twin's log, which the home's nodes keep only in memory | Built. Probes carry it. A living node that is refused asks again, and a dead one cannot. |

**A commit whose data the twin has lost.** With the home cut off at the instant it said `committed`, the twin had none of the key's shards, or lacked the pack.

| Option | Verdict |
| --- | --- |
| Hold decisions until the site is whole | Weeks after a replacement, and the open intent blocks that backup's locks and erasure. |
| End every open upload at a comparison | A mere power cut would fail every running stream. It misses commits that are logged already, and packs in other cells. |
| Check every commit | One more crossing for each, all night. |
| Check those that were under way at a comparison, or are decided while a site copies packs | Built. Rounds already marked undecided changes, and now mark uploads and commits too. Each site copies what that backup lacks ahead of its backfill, and the home then settles. |

The twin lists such a backup as it does all that it has adopted, before it has the data. A backup whose key is lost at both sites before it is settled stays `unconfirmed`.

**Erased refs that went with the log.** An adopted tombstone has no refset, so other cells could not know that some of their chunks must meet the deadline. The twin keeps those refs for only
three cycles, and a replacement takes longer. So the cell's marks say for a while that any slot may have been reached. That costs the zeroing of bytes that could have waited, for the packs that exist then.
