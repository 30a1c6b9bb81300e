# NO4: A commit rests on rot that no read has met

Open. No fix was found that leaves the ordinary night as fast as it is, and none was built.

**Found by** a reading of the manual, and then by a tester (a model), on real programs.

**How it shows.** Three shards of a chunk rot at east. Another source saves the same bytes with a lock, and exits 0. If west is lost before a read or the scrub has mended east, that backup does not restore. The older backups with that chunk are damaged in the same way.

**Cause.** A commit asks the nodes whether they have the shards of its chunks, and reads none.

**What a fix would cost.** Only a read finds rot, and a backup reuses nearly all of its bytes. One run measured both sides, on 16 nodes with three shared cores. A source had 256 files of 1 MiB, and four were rewritten each night, for three nights.

| | Nodes' CPU, s | Time, s |
| --- | --- | --- |
| The first backup | 7.3 | 4.8 |
| An ordinary night | 0.18 to 0.22 | 0.3 to 0.4 |
| Reading it all at both sites, by `check --read-data` | 5.6 to 5.9 | 3.2 to 3.8 |

So a night that read what it reuses would cost nearly a first backup, about 28 times what it does. A read of checksums alone would take less CPU, but as much from the disks, and these figures are from the page cache. At the hospital's size it is up to 3 PB at each site, or 100 GB/s through a window of eight hours, where a night with 1.5% of changes writes 45 TB.

| Option, only reasoned | Why not |
| --- | --- |
| Read every reused chunk at each commit | The cost above. And rot a moment after that read leaves the same state. |
| Read only what no scrub has passed lately | Any age that spares the night its reads lets newer rot through, as in the tester's script. It is a faster scrub, run at the worst hour. |
| Read only the chunks that a backup does not take from its parent | It would pass the script, at little cost on an ordinary night. But the same loss follows if the first source backs up again, which is the usual case. On a first night it would also read all that the machines share. |
| Read a sample | It finds rot in proportion to what it reads: a hundredth of the bytes finds one rotten chunk in a hundred. |
| Store the reused bytes again | The client would have to send them, which costs more than the read. |

**Why no cheap rule is sound.** Rot changes bytes and nothing else: no size, date, table or log entry. Take any commit that leaves some reused chunk unread on three of its six nodes at a site. Run it again with just those three shards rotten. Every node sees the same as before, so the commit exits 0, and the site cannot read the chunk.
A sound rule must therefore read four of the six shards of every reused chunk at each site, during the backup, which is all of the data. A checksum that the disk or the file system keeps changes nothing, since it too is checked only by a read.
So the choice is between the cost above and a window that is as long as the scrub's period.

**Test.** `TestKnownBug_NO4_ACommitRestsOnRotThatNoReadHasMet` is expected to fail.
