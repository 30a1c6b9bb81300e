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

## The exact rules

[The runbook](../docs/runbook.md#old-disks-and-no-twin) has what an operator acts on. These are the fine cases, as of 0.8.0.

### How old disks are noticed

Each node keeps a *high-water mark* outside its data folder. It records that the cell has served, how many backups and packs it has taken, how many backups it has removed, and its last change to a lock, a hold or a case.
All of that but the count of packs is synced at both sites before a change is acknowledged, by all but two of the cell's nodes if they answer, and by half of them at least.
So backups exit 6 while most of a cell's state folders fail, and `status` then does not say `writable`.

A cell that starts relies on its marks once more than half of its nodes have shown one, or all have answered. A cell of 8 needs 5, one of 9 or 10 needs 6, and one of 11 or 12 needs 7.
Its twin's marks will do in their place. Otherwise it serves nothing, and `status` says so. Start the other nodes, including any that were added and have never run.
If they are gone, run `site accept-old`, and again after each restart of the cell without them and its twin. A start with [`--force-from-survivors`](../docs/runbook.md#a-cell-and-its-twin-are-both-hit) also does without them.

A cell counts as old if its log has less than its nodes' marks say. It also does if three of its nodes name a lock, a hold, a case, an erasure or a last backup, and the log has another change in that place.
If catching up breaks off halfway, the cell does not serve, and its twin cannot later be opened from that partial copy.

A cell that lacks only packs serves what it has, even without its twin, but does not count as a complete copy. It checks its packs against the backups of the site's other cells.
Only after that does `status` say that every backup can be restored.

The marks are in the first of these that is set: `state_dir` in the node's config, systemd's state directory (`/var/lib/lockvault`
with the packaged unit), and the config's own folder. Keep that folder off the data disks and out of their snapshots, and never
restore it. A missing or rotten mark does not count as shown, but blocks nothing once all the cell's nodes answer. So a site that has lost only power, or has only its disks left, restores alone.
A node that cannot keep one does not start.

### What `accept-old` keeps and forgets

The site then restores what it has, and says how many changes it has forgotten. It lacks the backups, locks, holds on backups and cases made since its disks were copied, and has those that were
erased since. The command goes into the audit trail as `accept-old`. [Replace the other site](../docs/runbook.md#a-site-is-lost), then erase those
backups again; the receipts name them. Set the locks and holds again too. What the nodes keep in their state folders is not forgotten: revocations, officers, policies, quotas,
holds on sources, holds that the site took alone, S3 keys, buckets' settings, jobs and approvals. If both sites are old, running the command for one opens both.
It exits 6 if some cells accepted it and others could not be reached: repeat it once they run. Once the site has made a new change, all other disks from before the command count as old, even those with more backups on them.

Images of whole machines take the marks back too, so such a site cannot tell that it is old. But each machine remembers its last backup in its cache.
If the site has no record of that, the machine's listings and restores exit 5, and name the backup. The same command ends that for all machines, whichever one it is run on.

A cell that has served before and is empty at both sites needs `--afresh` as well, and both halves must run. It starts again with nothing, and cleanup frees the data of its backups
in all other cells. The audit trail has that as `start-afresh`. Run `lockvault check` afterwards, which names the backups of other cells that had data in it.
Cell 0 also loses all erasure cases and the list of credentials. It keeps what the state folders have, as above, and credentials that were not revoked go on working.
Besides the marks, key shards in a `key_dir` show that a cell has served, and so do the site's other cells if they run.

### When two histories meet

If both sites go back to images of whole machines and serve, and newer disks then return, each history may have changes that the other lacks. They are merged, and the nodes log a warning.

| Changed in both | Result | Then |
| --- | --- | --- |
| Holds on sources | All that either has stand, even one that the other had released. | Check `holds`. |
| A backup that one locked or held, and the other removed | It is [held back](../docs/runbook.md#a-backup-is-held-back). | Reinstate it. |
| A backup that one redacted, and the other erased or redacted | The copy is erased, or each copy loses what the other lacks, in the first officer's name. If one history had removed its own copy too, the other's is erased. That waits for a copy's locks and holds, and meanwhile the nodes log `a redacted copy still has files`. | Nothing. If a redaction was made below format level 4, or removed over 8,000 separate stretches, the other copy cannot be erased or expire meanwhile. |
| Any policies | Each on which the two differ stays with its locks, and keeps every backup for 200 years. Of two with one name, one gains a suffix. | Check `policy list`, and set or remove each of those. Until then nothing of their sources expires by a policy. |
| One quota | The larger applies, or none if one was removed. | |
| Revocations | All apply. | |
| One case's reference was opened | It has the paths and sources of both. It is open unless both had closed it. Of two closings the later stays. | |
| One made a backup, and the other closed a case of its source | The backup returns, and the case is [reopened](../docs/erasure-requests.md#a-case-that-is-reopened). | Check `case list`, and give the case its paths again. |
| The audit trail | It has the entries of both, and then `trail-forked`. | `audit verify` fails until `--since` is past that entry. |
| Nodes or cells | Only one history's stay. The merge is [refused](histories-that-cannot-merge.md) if a site runs on the other's. | Check `status`, and add the other's again. |

Suppose that a change to the map or to a case exited 6, and that the first site then ran on disks which lack it. That change never takes effect, even if the disks that have it return. The audit trail then shows it, followed by the same entry as refused.

The same goes for a change to a quota, once both sites have run without it. The exception is if the first site restarted before the change was settled. Then both values return with the disks, and the table applies.

### Answers that are given alone

A cell warns the client that an answer may be old if the cell has not compared itself with its twin since it started, or if the twin has not answered it for 4 seconds.
The client then asks the twin's nodes, even under `--site`, which takes a second or more if they are silent.

| The other site | Result |
| --- | --- |
| Knows that this one was replaced | The client takes up the new map and asks again. A running restore stops using the old nodes. |
| Knows that the backup was removed | Its restore exits 4. If that removal is still undecided here, this site restores it, or exits 5 if it has restarted. |
| Is current, while this one has restarted or knows of fewer backups, removals, locks, holds or cases | The client takes that site's answer. |
| Shows that the answer is out of date, but cannot answer itself, or `--site` rules it out | Exit 5. |
| Has a hold on a source, a policy or a quota that this restarted site lacks, on any node of the twin or of the next eight cells | Commands that would show it exit 5, unless the client can get that site's answer. |
| Has a lock, a hold or a case that this one lacks, and lacks one of this one's | Exit 5, until the link is back and [the histories meet](../docs/runbook.md#when-two-histories-meet). |
| Lists a backup that this restarted site has no record of, or has removed one that it lists, although both have the same totals | The listing, or the search for a stream by its name, exits 5 in the same way, unless that site is current and the client can get its answer. If the other site has also restarted and lacks changes, its answer is not used either. |
| Differs only by holds or revocations that either site took alone | Neither counts as old. `holds` shows the holds on sources of both sites, unless `--site` names one. |
| Is out of reach | The answer stands, unless this machine's cache shows it to be old. It exits 5 if a restarted site has no record of this machine's last backup, or offers one that this machine has erased. A search that finds nothing exits 4, and says that the other site was not heard. |

A cell that has restarted without its twin does only what it takes to restore, to list, to approve, issue or revoke recovery credentials, and to replace the twin.
It cannot tell whether an earlier commit succeeded, so such a backup exits 6.

### Forced starts, held-back backups and mounts

The four go on from the best of their logs, and other nodes join as they return. If one of the four disks was rolled back,
acknowledged changes may be lost. A node that is started with the flag also drops any changes of its own that the cell lacks. The cell then serves reads, and once it has six
nodes it can take writes; replace its twin next, with [`--accept-loss`](../docs/runbook.md#when-a-replacement-is-refused) if data is gone. The audit trail has such a start as `forced-start`.

`status` names a backup that is held back, and says that data is at risk. One site has removed the backup, although the other knows of a lock or a legal hold on it.
This happens when both sites have run on images from before the lock or the hold, and one has then got its own disks again.
That site keeps the only copy, and serves none of it until a compliance officer gives it back.

Do not leave it for long. The site repairs its key and its packs like any other's, so you may swap disks and replace nodes one at a time.
But the other site cannot help, so the loss of three disks of a cell at once can lose the backup. If the cell loses its log too, only the audit trail's `held-back` entry shows that.
To replace that site or one of its cells meanwhile takes `--accept-loss`. [The last guard](two-site-changes.md#the-last-guard) says exactly when a removal is held back.

`status` names 20 held-back backups of each cell at a time.

A node notes in its state folder where the file systems of its data and keys are mounted. It refuses to start if one of those mounts is gone, or if a new mount covers a folder that it has used. Either would hide shards that it has confirmed. Its log says which.
A data folder that moves together with its state folder, as a development cluster's does, needs no command. Neither does a new `data_dir` in the config. `status` then warns for as long as the old one has key shards: remove them with `shred -u` once it is healthy.
