# The restore storm

`lockvault bench storm` on 16 nodes and 32 cores, which other heavy work shared in every run. Each figure is the
median of three rounds. "Fresh" is after night 1 and "aged" after night 30, both with a site and a leader dead.
No run made an index lookup, and every byte matched.

| Run | Fresh, s | Aged, s | Ratio | Nodes' CPU, s | Pack reads a MiB | Bytes read a byte |
| --- | --- | --- | --- | --- | --- | --- |
| Stand-in, 22 MiB | 0.19 | 0.14 | 0.72 | 0.9, 1.4 | 21, 156 | 1.04, 1.86 |
| 2.0 GiB, batches fetched singly | 0.88 | 1.51 | 1.72 | 7.8, 17.0 | 1.8, 10.5 | 0.45, 1.24 |
| 2.0 GiB, eight batches fetched together | 1.03 | 1.59 | 1.54 | 10.1, 17.5 | 5.1, 8.0 | 0.87, 1.09 |
| The same, reading only the bytes wanted | 0.86 | 1.68 | 1.95 | 9.4, 17.0 | 2.7, 7.8 | 0.37, 0.51 |
| 5.9 GiB, reading across gaps (kept) | 4.48 | 6.40 | 1.43 | 21.3, 32.5 | 2.6, 3.8 | 0.58, 0.70 |

The last run had a load average over 300 and a lowered priority, so its wall times say little. Its CPU, with the load
generator's, was 43.5 s fresh and 58.5 s aged. The stand-in's ratio is noise: its CPU rose from 1.6 to 2.1 s.
The fresh storm passed 2 GB/s at 2 GiB, and the aged one did not (1.3 to 1.4 GB/s). **10 GB has not been run**: it needs
about 35 GB of disk.

## Why an aged backup costs more
After 30 nights a server's chunks lie in about as many packs, between chunks that later nights replaced. In the
first aged profile, 5.9 s of the nodes' 13.8 went to reading shards, 3.7 s of it in `pread`.

1. **Guess: the same packs are read again by each 2 MiB batch.** The client now sorts the refs of eight batches
   together and divides them among its calls by pack. Pack reads fell from 10.5 to 8.0 a MiB, and the nodes' CPU did
   not move. A 10 MB server touches nearly that many packs anyway. It is kept, since a group holds 16 MiB and real servers are larger.
2. **Guess: too many bytes are read,** because each small piece filled a 16 KiB window. Reading exactly what was
   wanted halved the bytes, and again the CPU did not move. Not kept.
3. **So the cost is the number of cold reads:** each chunk is four pieces of about 4 KiB on four disks. A shard's reader
   now takes pieces up to 32 KiB apart in one read of at most 256 KiB. It was run only at 5.9 GiB, where the other
   variants were not, so its share of the better ratio is unknown. The next step is that comparison.

Rewriting scattered chunks at backup time would cure it, and was ruled out: each chunk is kept once per site.

## Critical restores
Nodes let critical reads in first and narrow the rest. That was not enough at the start of a storm, when 190 other
clients each dialled every gateway at once. A client now starts with two large reads and adds one for each answer, and
a critical one starts with all 32. In two storms each way at 1.8 GiB, 7 and 7 other restores ended before the last
critical one without this, and 2 and 2 with it; the critical ones took 0.22 and 0.20 s, against 0.22 and 0.12 s.

They still take two to four times as long as they do alone (5.9 GiB, aged: 1.05 s against 0.44 s, with the median of the others at 5.6 s).
All 200 clients share the nodes' cores here, and handshakes and opens have no priority. At the stand-in's size those are nearly
the whole restore, so marking one critical does little: 57 to 158 of the others ended first.
