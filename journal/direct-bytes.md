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
