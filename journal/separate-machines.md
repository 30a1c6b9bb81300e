# Growing on separate machines

Every figure is from one run on virtual machines whose network runs through software tunnels, which took over half of the
CPU in use. Their speed varied by a factor of two between sets of machines, so only sizes within one set compare.
[The manual](../docs/scale.md) has the set-up and the last figures.

## The night, in the order met

1. **One host led every cell.** `init` deals nodes to cells in the order of their hosts, and duties go by a node's place
   in its cell. So every leader and front was on the first hosts, and every index hub on the last. This was found by
   reading, before it cost a run. Each cell's list now starts at another place, and its first node stands first for leader.
2. **Calls grow with the square of the cells.** At d02b506, with 32, 64, 128 and 256 cores, nights 2 to 4 ran at 4,360,
   7,380, 12,880 and 17,540 backups a second: 85%, 74% and 50% of linear. The machines were 72% to 75% busy at every size, and the
   generators under half, but a backup cost the nodes 2.5, 2.9, 3.1 and 4.3 ms. A trace at 256 cores had 4.9 index calls and 1.2
   claims for each backup, out of about 20 calls. Every gateway has a lane to every cell, and each left on the same short gap. Those lanes now
   linger in proportion to the number of cells, while their calls are slow.
3. **Fronts talked themselves down.** Their number followed the cell's rate, and a client uses the number that it heard the night
   before. Two-core fronts could not keep up, so the rate fell, and the next night had fewer. On 128 cores the nights took 14, 29,
   66 and 68 s, with the fronts' machines over 90% busy and the mean at 35%. Counting the calls in a front's handlers did not cure
   it (954179b: night 2 took 54 s), most likely because a swamped front's queue is in its handshakes, and because the first night is spread and looks
   roomy. The count now also follows the backups under way in the cell, which is the rate times their mean time.

With both changes (f42ab24), on machines about 1.6 times slower, nights 2 and 3 gave 78% of linear on 128 cores and 69% on 256. The
p99 on 256 was 1.6 to 2.6 s, against 3.0 s. A backup's cost now grows by 35% from 32 to 256 cores, where it grew by 72%.

A source keeps to its cell, so the slowest cell sets the pace of a night: the others finish their share and wait.

### The second curve

All of these ran on one set of machines, faster than those above. The figures are backups a second in night 2.

| | 32 cores, two clusters | 64 | 128 | 256 |
|---|---|---|---|---|
| At 427442e | 5,360 and 5,690 | 11,210 | 21,200 | 31,840 |
| With item 4 | | | | 33,740 |
| With item 5 | 7,230 and 7,310 | 12,430 | 22,990 | 42,050 |

4. **Item 2's linger went too far.** With eight cells a lookup waited 79 ms and a publish 185, while the machines were 57% busy. It now stops growing at four cells.
   The guess was that this was the whole loss. It was a fifth of it: the time moved into the commits.
5. **The leader was also the busiest front.** A table of each machine's CPU by its place in the cell showed every leader at 79 to 96%, and the rest near 55%. One leader on a slow machine made its
   cell's commits take 700 ms against 230, and that cell then held most of the backups under way. With four fronts or more, the leader is now not one.

Item 5 gained 32% on 32 cores and 25% on 256, so **the share of linear fell**, from 76% to 72%, while every size got faster. What is left is latency, since the number at once is fixed and the machines
are a third idle. A lookup takes 22 ms with one cell and 59 with eight, and the slowest of 128 machines is slower than the slowest of 16. A first night has no word of fronts, so its leaders still take a share.

## The storm

It scaled at the first try. A restore reads from each cell by itself and asks no index.

The thousand nodes on 50 machines were not run again after these changes and [those for wide clusters](thousand-nodes.md#the-disk-was-the-limit). Convoys now last longer there, which may cost that night time.

## A million backups

Twenty nights on 16 nodes, at d02b506. Nights 17 to 19 took 11% longer than nights 2 to 4. What grows:

- **A start.** A killed node served again after 16 s. After all were killed at once they took about 40 to 50 s, of which 8 to 14 s
  of CPU went to looking up each key slot's backup singly. That check is now one scan, and a single node took 11 s on slower machines.
- **A new leader's first cleanup,** which reads every refset. Most of that is the union of slots.
- **The index's refill** after all nodes were killed had not ended in a minute. It reads the packs of the last 15 minutes of
  clock skew, which here was all of them.

A second run, at 885bd89, went from 24 s on night 2 to 47 s on night 19, and the nodes' CPU from 178 to 255 s. It had the fault of
item 3, and its machines were far slower and shared with other runs. **It is not known how much of that is the store's age.** [Later runs](replica-state.md#a-million-backups) showed no slowing.
