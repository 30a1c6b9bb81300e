# Groups for every backup

## The problem

A group costs about the same whatever its size: some 220 calls, 8 log entries and 95 syncs on 16 nodes, by the counts of `node/tests/nights`.
In 0.7.0 a group had one pack of 4 MiB, took only trees of one node, and left as soon as the one ahead was prepared. A large upload committed by itself.
So real machines, with about 260 KB new each, shared next to nothing. [Saves of any tree](save-any-tree.md) are the client's and the gateway's half of the cure. This is the committer's.

## Several packs

A group now holds 16 MiB or 16,384 chunks, in packs of up to 8 MiB. Each member's chunks and nodes lie together, so a pack that fails takes only the members that need it.
The index still gets one lookup and one offer for the whole group.

The old bound on the command was an estimate of four bytes for each inherited chunk. That would have allowed 35 real trees in a group, and nothing checked it.
The estimate now goes by the encoded refset, and the group measures the finished records. A member for which there is no room joins the next group.
The bound covers the twin's command too, since a commit that the home has logged cannot be taken back.

A member logs its whole refset, which is 1 to 3 KB for such trees, and no patch. The twin may not pin the parent, so its command must have room for the whole anyway.

## Large uploads

| Option | Verdict |
| --- | --- |
| The upload becomes a true member: its root goes in the group's pack, its key under the group's secret, and its commit under the group's intent | Not built. It would also share the root's pack and the key's syncs. But a member would have two uploads, two secrets and two rounds, and reserved names, staged refsets and every restart rule would need a second case. |
| **It brings a finished command, and keeps its own intent** | Kept. The group shares the entry in each log, both crossings, the marks and R19's second asking. The log needs no new command, so the lone path is gone at every level. |
| Such members wait in the same queue as Saves | No. A commit would wait for packs that it does not need, which on a thin link takes seconds. |

One function now sets the quota, the waivers and the parking of every record. A small refset travels whole in its command. Before, each plane of repeats took a log entry of its own at each site.
What sharing gains for uploads was not measured by itself. They are a few in a hundred on an ordinary night.

## Gathering

A wait helps only if others are coming, and it hurts a source that saves one backup after another, as S3 clients and archivers of logs do.

| Rule | Outcome |
| --- | --- |
| Wait while the rate of arrivals is high | Not built. Four clients in a closed loop have a high rate, and a wait would cut it several times. |
| Wait while 16 different sources have come within 2 s, and more keep coming | Too late alone. 128 real machines on four cores made 50 groups. They had all said Hello in the first second, and then read for several. |
| **Also wait while 8 sources have said Hello and have not yet saved** | Kept. |

The first backup of a rush still leaves at once, and no group waits over half a second.

## R19

The two seconds ran from the moment that a member joined the queue, so a long queue made every member ask again by itself. They now run from the question.
A group that has outlasted them asks once for all its members. That can only say yes: a member that gets no yes asks by itself, as before.

The rounds were already shared and paced by time, so their cost for each second does not grow with the groups. A poll costs a look at each segment, by stamps, and a directory record for each pack that the group reaches.
To cost only what changed, a commit would have to trust an earlier answer about the packs that it inherits. R19 forbids that.

`bench night --aged` sends each of the first night's packs to the next cell, so that the second night's groups reach every cell. It does not put each machine's chunks in many packs, or the catalog on disk.

## Applying

`BenchmarkNightOfGroups` applies a second night on 16 stores. These are µs a backup, in three rounds on four busy cores. Each row adds to the one above.

| Change | Rounds |
| --- | --- |
| A line's usual backup is filed without decoding another | 149, 145, 173 |
| The record is filed from scratch space, and a member's intent is not decoded | 148, 136, 160 |
| The series index has no hash | 130, 133, 148 |
| The members' rows are fetched into the processor's caches ahead ([the patch](trials/prefetch-rows.patch)) | 120, 141, 157 |

Cache misses were a third of the profile, so I expected most from the last row. It hashes each key twice, showed no clear gain, and was dropped.
The first row was not timed against the code before it. That code spent 0.53 s of 4.3 on decoding the predecessor, in a profile of a night.

The catalog in columns was not built. Its model saves about 90 µs of a backup's 2,200, and it changes how every reader finds a record.

