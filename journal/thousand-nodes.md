# A thousand nodes on one machine

The aims: ready in 30 s; idle at 25 MB a node and 2 cores in all; and the full night in 20 s. The first two are met. **The night is not: a twentieth of it takes 13 s, and the whole has not been run.** All figures are from 1,000 processes in 100 cells of 10, on 32 cores that were shared with other heavy work, one run each.

## Idle

| | Measured |
|---|---|
| `dev up` | 5.4 s |
| Memory of a node | 7 MB proportional, 6 MB anonymous; 37 MB resident, since each counts the shared binary |
| CPU of the whole cluster | 2.4 to 3.2 cores at first, then 1.2 |
| Sockets of a node | 20 on average, 170 at most |
| `status` | 0.18 s |

Half of the idle CPU was Pebble, whose compaction scheduler wakes ten times a second to notice a change in a limit that is fixed here. Both databases now use its scheduler without the ticker.

## The night, in the order met

These runs are a twentieth of the night, or a tenth for the first, with 2,048 backups at once.

1. **Handshakes.** The first night failed: clients gave up on nodes that did not answer. Each gateway sent index rows to every cell, so nodes went from 20 sockets to 177, and handshakes were a fifth of all CPU. Keeping a silent connection instead of dialling again was not enough.
2. **Index routers** ([the index](index.md)) let the nights finish: 2,600 backups in 32 s and 886 core-seconds on the first, and 13 s and 370 on the second.
3. **The index's check of new refs** also went from every owner to every cell: 119,000 calls. Through the routers it is 16,000, and nodes end with 57 sockets on average. One had 571, which is not explained.
4. **One thread for each process**, since the Go scheduler was a quarter of the CPU. With the last change, the first night took 35 s and 731 core-seconds.

On 200 nodes, five nights of 1,040 backups cost 27 to 39 ms of CPU for each backup after the first, restore correctly and leave no duplicate.

## Why it is still slow

A later night costs 140 ms of CPU for each backup, against 4 ms on 16 nodes. Two things multiply:

- **Nothing is batched.** The same backups are spread over 60 times as many nodes, so each node sees a request every few seconds and every batch holds one. A backup makes about 450 calls between nodes, against 13: 210 for Raft, 120 to 150 for the index, and 20 each for shards, key shards and clock readings. Those counts include the first night and start-up.
- **A call costs about 500 µs, against 50.** That is all CPU divided by all calls. Each one wakes a process whose caches are cold; a third of the time is in system calls.

It feeds itself: slower nights mean emptier batches, and heartbeats and clock readings run by time and not by backup.

Shards, key shards and the twin alone are about 45 calls for each backup, which already exceeds the 12 ms that a 20 s night allows. So tuning will not get there. Small backups would have to be concentrated: on one gateway in each cell, so that they share packs, key writes and log entries again, and on fewer index owners. Neither is built. Neither matters at the real size, where a backup is gigabytes and its requests fill their own batches.
