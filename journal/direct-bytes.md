# Bytes go straight to the cell that stores them

## The problem

All of a source's bytes passed through its catalog cell, which sent each pack on to some cell at both sites. On 128 nodes, in eight cells a site, that cell and its twin
moved 35% of a backup's bytes and 40% of a restore's, where an even share is 12.5%. Doubling the cells from four to eight relieved it by only 9%.
An earlier trial that dropped all checks showed what could be had: the busiest cell fell from 2.2 to 0.5 bytes for each byte of source, and a restore's CPU by 30%.

## Who says that a node may serve the call

Only the catalog cell knows that an upload is open, what its source has used, which refs a backup reaches and whether it has been erased.

| Option | Verdict |
| --- | --- |
| The client carries a signed permit, with a share of quota and an expiry | Designed, and not built. It can be shown to every node, so a share of quota is multiplied by their number. It outlives a revocation or the erasure of an upload's parent, unless those wait for it. With no wall clock, its end needs a nonce from each storing node or a shared count. A restore's permit must name its slots, so it is signed anew for each read. |
| **The storing node asks the catalog cell for each call** | Chosen. The checks are the same code in the same place, so they cannot be weaker. Nothing is signed, timed or kept. |

What decided it: a node outside the catalog cells already had to ask a cell 0 about revocations at each call of a client. The permit takes the place of that call.
So a signed permit would have saved no call, short of weakening R20. The cost is one small call for each 8 MiB stored, and for each 2 to 4 MiB read.

In the catalog cell itself the permit is a function call. Put and Read have one handler each, wherever they arrive, and a client of 0.5.0 needs no other.

## Details that mattered

- **Free space.** A gateway used to learn each cell's room by sending packs there. A node that stores only in its own cell never would. Having it try each unknown cell once would pass on
  most of a first backup. So a permit's request carries the asker's room, and its answer the catalog cell's and the previous asker's.
- **Sleeping clients.** A gateway notes the connection of an upload's last call, to tell a laptop that sleeps from one that has hung up. My first version noted the asking node's
  connection, which is never silent. A sleeping laptop would have lost its upload after a minute. Reading the code found it, and a test now covers it.
- **Any failure goes to the catalog cell,** which passes the bytes on as it did before. So only that cell's answers can end a job, and reading from the other site for a cell that is down needed no change.
  A Put that is refused as busy or full is the exception, since sending 8 MiB again at once would feed an overload.
- **Firewalls.** A dial that is dropped costs 0.8 s, once for each cell. Later tries run in the background.
- **Aged backups** take a few chunks from each of many cells. A connection costs more than passing those on, so they still go through the catalog cell.

## Figures

One source sends 1 GB of random bytes to 128 nodes on one machine, and restores it. CPU is the nodes' seconds at both sites. "Moved" is what they wrote to sockets and files for each byte.

| This change alone (100619ad), with one catalog cell. One run each, on four busy cores | CPU | Moved | Busiest cell |
| --- | --- | --- | --- |
| Backup, before | 29.4 | 7.54 | 0.35 |
| Backup, after | 21.2 | 6.67 | **0.13** |
| Restore, before | 7.6 | 2.74 | 0.40 |
| Restore, after | 4.5 | 1.88 | **0.13** |

Then 8291fbc0 and the new code ran in turn on an idle machine of 32 cores, with eight catalog cells. The new code also had [the index's hubs](index-hubs.md) and the changes of [a later attempt at each byte's cost](cost-of-a-byte.md#a-second-attempt).

| | Before | After |
| --- | --- | --- |
| Backup: CPU | 49.0, 46.0, 42.7 | 22.1, 21.3, 25.7 |
| The same on 16 nodes | 29.9, 17.5, 16.9 | 16.5, 16.2, 16.3 |
| Backup: seconds by the clock | 2.73, 2.51, 2.46 | 1.97, 1.97, 2.10 |
| Backup: busiest cell | 0.34, 0.35, 0.34 | 0.13, 0.13, 0.13 |
| Restore: CPU | 9.2, 9.1, 8.1 | 5.9, 6.2, 6.6 |
| Restore: seconds by the clock | 0.93, 0.92, 0.80 | 0.63, 1.06, 0.77 |
| Restore: busiest cell | 0.40, 0.41, 0.41 | 0.13, 0.13, 0.13 |
| Already stored: CPU | 4.7, 3.2, 3.7 | 3.6, 4.3, 4.1 |

The aim of 0.15 for the busiest cell is met. **The aim that 128 nodes cost 1.2 times what 16 do is missed:** it is 1.35, down from 2.6.
A profile of such a backup put about 3 s in the first touch of memory by nodes that had not yet coded a pack, 1.7 s in flushes of the index, and 0.5 s in handshakes.
The first and the last are paid once, so a longer backup should come closer. That was not measured. After that profile, and before the runs above, a backup's Puts went from sixteen nodes to eight (f8c3ba97), whose gain was not measured alone.

Separate machines, and the restore storm on many cells, were not measured.

## Tests

`internal/node/tests/direct` has one for each of R1, R4, R7, R12, R15, R20, R24 and quotas at a node outside the catalog cell. Others cut the power of a node that holds a permit, pause it, or cut its cell off, and put a client behind a firewall.
Those of R7 and R20 were seen to fail with their guards taken out. That of R7 did so only at the third try, since in simulated time the client's two calls had tied.
