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
