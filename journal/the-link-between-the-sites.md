# Sharing the link between the sites

## The problem

A pack had a minute to reach the other site, and each node bounded only its own packs. The link is the whole site's, so with enough nodes every pack missed its minute and started again ([LI1](bugs/LI1-full-site-link-carries-packs-in-vain.md)).
On 64 nodes and 10 Mbit/s, 23 of the 259 MiB that crossed were stored.

## Options

These were compared by reasoning, but for the first, which the tester ran.

| Option | Verdict |
| --- | --- |
| A longer deadline | It stored 228 of 262 MiB. But all packs then share the link and end together, each is a TCP flow in a router's small buffer, and every commit and ping waits behind them. A broken connection still costs a whole pack. |
| Each node sends pieces, and backs off by itself | One piece from each of 500 nodes is already more than a thin link's buffer. |
| Send whole packs, and cancel those that are late | Being late would throw work away. |
| Ask a warden for every pack | One node would be on the path of every large backup, on any link. |
| A warden for pieces, and a pass for a node whose piece was quick | Chosen. |

## The design

One node of each site, the **warden**, has a window of bytes. It gives turns to the oldest packs, so that they end one after another and not all at the end. The pieces wait in the memory of the node that will store the pack.
Neither site's disks see a pack before it has crossed. The warden keeps nothing that matters: the next node of cell 0 takes over when it is asked, and with none the pieces go unpaced.

The window is `pace.Window`, which [the disks](busy-disks.md) use too. It holds what the link has delivered in a target time of 0.1 s and one and a half times the quickest round, so about 0.25 s on a short link.
That bounds the queue which commits, leases and pings meet. They also have a connection of their own.

A piece that crosses at 8 MiB a second, on a link that has not been full for 10 s, earns its node a **pass**. It then sends whole packs as before, until one takes over 2 s or it has sent none for 10 s.
Passes limit themselves: once their holders fill the link, nobody else's piece is quick.

A whole pack's time now starts when its cell has all of it. The connection notices if the bytes stop.

**Details that reasoning changed.**

- A fixed number of flows with larger and larger pieces would have capped a lossy link at what four TCP flows carry. While packs wait, pieces have 64 KiB and the window grows by more flows, up to 256.
- The least time of single pieces is no measure of the queue, since a lucky flow is quick while others sit out a timeout. The mean is, by Little's law.
- With four turns at a time, 128 waiting packs would have learnt of a cut link four by four. After 3 s without progress all are told to try it.

## Figures

The tester's script has 64 nodes on 10 Mbit/s with a buffer of 200 ms, and runs for 220 s. Packet headers take about 5% of the link.

| Build and load | Carried, MiB | Stored at the other site | Saved; failed |
| --- | --- | --- | --- |
| Before, 24 backups of 12 MiB | 259 | 9% | 0; 0 |
| After | 259 | 92% | 16; 0 |
| After, again | 262 | 92% | 18; 0 |
| After, a third time | 256 | 94% | 18; 0 |
| After, three at a time | 261 | 92% | 20; 0 |
| After, 96 backups of 3 MiB | 258 | 93% | 80; 0 |
| After, 256 nodes | 260 | 90% | 19; 0 |

The others were still running, since the load needs 245 s. The first run with the fix, and that of 96 backups, had an earlier form of the window.

On a fast link of 20 ms, sixteen nodes and their clients shared three cores of a busy machine. The builds took turns, three times each.

| | Before, s | After, s |
| --- | --- | --- |
| A first backup, of 8 MiB | 0.59, 0.33, 0.33 | 0.52, 0.44, 0.38 |
| One of 400 MiB | 5.3, 5.0, 4.0 | 5.5, 3.9, 3.5 |
| 16 of 32 MiB at once | 7.0, 5.8, 5.4 | 5.6, 4.5, 4.9 |
| Their restores | 2.5, 1.5, 1.8 | 1.6, 1.5, 1.7 |

## What is left

- In the one recorded check with `net_full_link`, 1 of 2,926 requests failed: a small backup on 4 Mbit/s outlasted the check's upload timeout of 6 s. The cores were overloaded, and it was not traced. So that fault is not in `.ci/run`.
- Packs under 512 KiB and the groups of small backups are not paced. They are the nightly window's, and have [the door](the-door.md).
- A pack of 600 KiB waits behind older ones of 8 MiB.
- A link that turns thin in mid-flow first carries the whole packs of the nodes that had passes, up to 32 MiB from each.
- Pieces that are slow for want of processors look like a full link, and `status` may then name the link.
- A pack whose client has gone still crosses, since the client's next try can use it.
- A pack is named when it is put, and the index refills by those names' times after a crash. One that has waited for longer than that margin may be missed, and its chunks stored again.
