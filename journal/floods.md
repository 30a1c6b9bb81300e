# Floods of handshakes

Four generators of 5,120 backups at once still [lost backups](stalls-and-overload.md#ten-times-the-load) to "it does not answer".
We counted every dial, handshake and ending in a throwaway build, and printed the tries of each call that gave up. Squeezing nodes and
generators onto four cores made it fail at once. All runs shared the machine with other heavy work, at loads of 40 to 210.

## What it was not

Accept queues never overflowed: the kernel counted none, and the longest that we saw held 63 of 4,096. Nor were the nodes silent for a minute.
While the four-core flood collapsed, a separate process restored 2 MB sixty times, never in more than 1.2 s. The calls that
gave up had a patience of 4 or 10 s, and not the minute that was meant for them.

## What it was

| Seen | Cause | Change |
| --- | --- | --- |
| 87,706 dials "did not answer" before TCP had connected, on loopback. | Go runs a goroutine that a timer wakes ahead of those that the network wakes. The watchdog was punctual, so it thought its process healthy, while the answers lay unread. It then dialled more nodes. | The watchdog and the hedge go to the back of the run queue before they judge. A silence during which the process hardly ran earns the minute. |
| Nodes dropped 139,841 handshakes after 10 s. | Both ends gave up before their turn came, and began again at the back. | A node waits 30 s for a peer that has spoken, and a backup holds its place for about as long. Other calls do not. |
| 337,312 dials found no file descriptor. | Each backup held a socket for every node that it had tried. The error counted as the node's refusal. | It counts as *busy*. |
| Patience of 10 s among silent nodes. | The first error of a round of dials stood for all, and was often a quick one. | A node that took the connection outweighs those that did not. |
| First tries of 47 s, and once an "EOF" after the fixes above. | The minute ran out although nodes were answering. That last run had no trace, so its cause is inferred from the code. | Signs of life, and connections that were made and broke, extend it to five minutes. |
| A restore's lease "ran out before the answer came". | Leases last 4 s, and late ones had 15 s of patience. | They have a minute. Nothing is read meanwhile (R15). |

On twelve cores, the first change, with heartbeats that hedge as slowly as their backup, cut the dials of a run from 163,000 to 111,000, and the false silences
before TCP had connected from 5,191 to 675. A backup's heartbeat used to dial every node.

## What we tried and dropped

| Option | Why not |
| --- | --- |
| Wait longer for each handshake after one was given up, in every client | Built. A call to a paused cluster then took 39 s to fail, not under 7. |
| 30 s for any handshake | Built. A stranger that says nothing must still go after 10 s. |
| One limit on dials for a whole process | By reasoning: it would tame the generator and do nothing for real machines. |
| Run handshakes behind other work on a node | Not built. Nodes' own handshakes would queue there too. |

## The first night's slowest backups

These have the same causes. One generator played 10,400 backups, 2,048 at once, on four cores with the nodes; one run each, under differing outside load.
Before, 9,320 handshakes were declared silent, and the first night had not ended after 80 s. After, it took 43 s, with a median backup
of 7.8 s and a slowest of 23 s. So the tail is shorter, but **on starved cores it is still three times the median**.

## What remains

- In a flooded first night, up to half of the backups commit at their second attempt, because the refs that they were given ahead do not hold.
  The likely reason is that thousands write the same chunks at once.
- Heartbeats do not slow down. On four cores they were ten calls for each backup.
- A command that is not a backup still gives up after 4 to 7 s of silence from every node, flood or not.

The [manual](figures-0.3.0.md#ten-times-the-load) has the figures.
