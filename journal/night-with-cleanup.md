# The night of real trees, with cleanup

## Before

One run of 47736bef on 32 idle cores with one disk: 16 nodes, 20 ms between the sites, and 160 machines, 100 at once. The fifth night also erases the first night's 160 backups, 51 at once, and then runs `gc --wait`.
[`trace_trees.py`](trials/trace_trees.py) times each command, and reads the kernel's counters every 50 ms. Nodes and clients share the cores, and the kernel's share includes all sending.

| | Night 1, all new | Night 4, ordinary | Night 5: backups | Its erasures | Its `gc --wait` |
| --- | --- | --- | --- | --- | --- |
| **It took, s** | **3.14** | **0.80** | 1.16 | 1.43 | 2.69, and so **4.15** in all |
| The limit, s | 1.5 | 0.33 | 0.33 | 0.25 | 0.4 |
| Half had finished, s | 2.38 | 0.50 | 0.84 | 0.90 | |
| 90% had, s | 3.00 | 0.77 | 1.15 | 1.16 | |
| The long tail, s | 0.13 | 0.01 | 0.01 | 0.27 | |
| One command: the median and the p99, s | 1.54, 2.99 | 0.34, 0.50 | 0.47, 0.77 | 0.39, 0.51 | |
| Up to the 90%: computing | 44% | 23% | 24% | The same | 4% |
| In the kernel | 41% | 31% | 31% | | 3% |
| Idle while a thread waits for the disk | 8% | 2% | 9% | | **48%** |
| Otherwise idle | 6% | **43%** | **33%** | | **45%** |
| The disk was busy | 73% | 23% | 62% | | 59% |
| The nodes' CPU a backup, ms | 232 | 20 | 73 for all three | | |
| A client's CPU, ms | 287 | 64 | 67 | | |

A run just before it gave 2.72, 0.75 and 3.72 s, and 202, 18 and 66 ms.

**The limits** are estimates. A night of backups needs the clients' measured CPU and 2.5 ms of the nodes' for each, on 32 cores; a first night's is the clients' CPU alone.
Erasures need four waves of three crossings. Cleanup needs about ten crossings, and a rewrite of some tens of MB at each site.

**The machines mostly wait.** An ordinary backup takes 340 ms for 85 ms of work, in two waves, and the last are last only because they began last.
Two thirds of the night with cleanup are `gc --wait`, in which the cores do almost nothing: it waits for the disk, and for its own steps in turn.
Erasures end after the backups, and cleanup cannot begin before them.
