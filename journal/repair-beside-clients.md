# Repair beside clients

**The problem.** Beside 18 tiny backups a second, a stress run's repair fell from 114 to 5 MB/s, with the disks and processors nearly idle. At that rate 15 TB take 35 days.
A node counted as busy from 20 requests a second, and each of four workers then [rested](stalls-and-overload.md#repair-in-the-nightly-window) 64 times as long as it had worked. There was nothing between idle and flooded.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Raise the rate at which a node is busy | 20 requests a second are nothing to a flash disk, and much to a spinning one. The cliff would only move. |
| Read the system's figures for disks and processors | They include repair's own work, differ between systems, and do not exist in simulated time. |
| Add up the time spent on clients, and let repair have the rest | Chosen. A client's write or read counts for as long as it takes, so a slow or crowded disk makes repair yield by itself. Each request also counts for 1 ms, for its processor time. |

After each step, repair rests until as much time has been free as the step took. Under a flood the rest is as long as it was before, so repair still ends.
The repair of keys, scrubs and compaction keep the old rule. A rewritten key costs the whole cell as much as a backup, which one node's time does not show.

## Which packs go first

Three things kept packs with no parity left from going first.

- A node on a swapped disk knew only of its own loss. With two disks swapped, each took every pack for one with a shard to spare. A node with repairs to do now asks its cellmates what they lack.
- A list of up to 65,536 jobs was worked off before the next audit, whatever failed meanwhile. A round now ends after 30 s, or 16 times the audit's own time.
- One urgent job exempted the whole list from resting. Now only its batch is exempt.

## Figures

| | Idle | Beside the backups |
| --- | --- | --- |
| Before, the stress run | 114 MB/s | 5 MB/s |
| Real processes on four cores, 153 MB, from the start of the node until the cluster is healthy | 1.4 s | 1.9, 2.2, 2.3 and 2.0 s |
| Simulated time, first to last read of a repair, before | 82 ms | 530 ms |
| The same, after | 82 ms | 82 ms |

**A failed run.** On two cores of a crowded machine, a first version took 1.6 s idle, and 4.8, 5.6 and 6.5 s beside the backups, which misses half the idle rate. We suspected the rests. A trace on four cores showed clients at about 2% of a node's time,
and rests of 20 to 60 ms after steps of 100 to 400. So most of the loss was probably the eight clients' own processes on those two cores. That was not proved. Rests of under an eighth of the step are now left out, since the least pause far overpaid them.

The simulated test first compared those two times, and failed when the idle repair happened to have two steps and the other four. It now compares the share of each repair that is spent reading.
A second reader found that less strict: the share shows rests, but would not fall if fewer reads ran side by side. So the test now also demands half of the idle rate of reads.
With the old rests put back, the share falls from 0.98 to 0.15, and the test fails.

What faster repair costs the night's backups at full size has not been measured.

## The exact rules

| Fault | What happens |
| --- | --- |
| A node is slow or silent | A write goes to a [spare node](../docs/cells.md#slow-nodes) after 0.03 to 0.3 s. A read turns to parity after about 0.05 s. |
| A node stays silent for 10 s, or is leaving | The other nodes rebuild its shards, as far as they have [room](../docs/storage.md#room-for-repair). If it returns, it drops its old copies. While it is the only one of its cell that is gone, they wait a second for each 2 MiB of chunks that a node has on average, up to 10 minutes. |
| A node returns with an empty or old disk | It compares the disk with the pack directory, and rebuilds what it lacks, the oldest packs first. |
| Shards rot, or files are cut short or removed | Checksums catch it, and the node rebuilds them. Wrong bytes are never served. |
| A disk fails a read, or fails to open a file | The node rebuilds the shard, or all of the file's if it got no byte, and for an hour reads back what it writes. For an hour it counts as silent about the bytes that it could not read, and keeps their file unless they have been rebuilt, so `gc --wait` may exit 5. The hour starts again once the sector that last failed has been read, which the node tries every five minutes. If the file still fails at its end, they count as rotten, unless the error is one of permission. |
| A read or write of the key shards' file fails | The node takes no key shards, and `status` says so, until the whole file works again. Keys whose shards it cannot read are rewritten on other nodes. |
| A faulty client puts a wrong key in its tree | `check --read-data` names that backup, and no other. |
| A chunk has wrong bytes under good checksums, as bad memory can cause | A restore rejects it and reads the other site. `check --read-data` replaces it with the other site's copy. If that is wrong too, or out of reach, the chunk counts as lost until a later `check --read-data` gets a good one. |
| More than two shards of a chunk are gone | The other site supplies it. Until then, clients read it there, and a restore tied to this site by `--site` waits, or exits 5 and can be resumed. `check` waits too. If neither site has enough pieces, they pool what they have. A repair never drops a piece that is still needed, even if it cannot use it. |

Damage is found by reads, by `lockvault check --read-data`, and by a scrub. Each node scrubs its whole
disk at up to 32 MiB/s when it starts, and again a week after each pass. While anything else reads the disk, it takes only 1 MiB every 10 s. It reads its key shards at each start, and hourly.
`check --read-data` does not wait for the key shards of a node that is silent. It names that node, which reads them when it is back. `lockvault status` shows
`degraded_packs` until the repair is done. Packs with no parity left are repaired first, at full speed. The others get the time that
clients leave free, and at least a sixteenth of full speed. Keys are repaired at about a sixteenth of it while a node serves over 20 requests a second, unless one has lost two shards. The [runbook](../docs/runbook.md#data-is-lost-at-both-sites)
covers data that is lost at both sites.

### What neither site can read

A chunk that repair or a rebuild can get from neither site is logged as missing, by itself: its neighbours in the pack are repaired and shared as usual.
No backup can use a missing chunk. It is *lost* if a backup reaches it, and `status` then says `data-lost`. If none does it was dead, and counts for nothing.
Until every catalog has said which, its pack counts as degraded. A key is lost once neither site has four shards of it, silent nodes included.

Nothing is destroyed on that account. While a cell is copying or has such chunks, shards that its nodes found on their disks, of packs that it does not know, stay for a third of the compaction deadline, until `gc --wait`, or until space is low. The cell's leader seeks what is missing every 5 seconds, or up to every 10 minutes if there is much, and repairs what it finds.

### Backups while a site cannot read some chunks

With three nodes of a cell down or emptied, or a whole cell gone, a site cannot read some chunks until it is repaired. No backup
that uses one is acknowledged meanwhile. Its commit waits 4 to 30 seconds, the longer the older its upload is.

| Backup | What follows |
| --- | --- |
| Of files, or of a disk | It tries once more, and then reads everything and sends those chunks again. They are stored twice for as long as backups use both copies. |
| Of a stream | It sends them again if they cannot be read when it begins. If they go later, it goes on waiting for up to 5 minutes, and then exits 5. |
| Whose own cell cannot answer or take packs at either site | It exits 5. |

The nodes vouch for a shard by opening its file, without reading its data, so rot that no read or scrub has met yet goes unnoticed here.
