# Coding a pack in one pass

## The problem

A profile of a first backup of random data gave checksums 1.5 of the nodes' 15.9 CPU seconds a GB, against a floor of 0.25, and Reed-Solomon 0.4 against 0.15.
Coding went over a pack four times: to copy it into shards, for parity, for the pieces' checksums, and to check that the chunks had not changed in memory (R1).
A pack and its shards are 10 MiB, so each pass came from beyond the core's own cache.

## What we tried

A first trial did all four steps for each chunk in turn. It took the nodes from 17.2 to 15.7 s a GB, in runs that differed by about 6%.

`BenchmarkWrite` takes turns with 48 packs, so that none is cached. Medians of five alternate runs at 4+2, in MB/s:

| Steps are done for | 1 KiB chunks | 64 KiB chunks |
| --- | --- | --- |
| The whole pack, as before | 2,241 | 3,075 |
| Each chunk, as in the trial | 821 | 4,228 |
| Runs of 32 KiB | 2,041 | 4,023 |
| **Runs of 128 KiB** | 1,843 | 4,022 |
| Runs of 512 KiB | 2,157 | 3,817 |

The trial's way is nearly three times slower for small chunks, which it had not been run on: each costs a call of the coder. Runs keep the gain without that.
The 1,843 looked like a loss, so that column was run 25 more times: 2,082 before, and 2,152 with runs of 128 KiB.

Every check stays, and a chunk's sum is still taken after its copy, so a change before the copy is caught as it was. The shards are the same, byte for byte.

## What it gains by itself

Coding large chunks is 1.3 times as fast. Both sites code each byte, so that is 0.15 s a GB, or 1% of a first backup. Small chunks gain nothing.

We could not show the trial's 1.5 s. Five alternate first backups of 1 GB, on four cores of a busy machine, in the nodes' seconds a GB:

| | User | User and system |
| --- | --- | --- |
| Before | 7.32, 7.38, 7.06, 7.45, 7.09 | 16.8, 16.2, 17.0, 14.6, 15.9 |
| After | 7.02, 7.15, 7.43, 7.06, 7.16 | 13.5, 14.0, 18.0, 16.6, 19.5 |

The medians of user time differ by 0.17, which agrees with the benchmark but is within the noise. The kernel's share ran from 6.5 to 12.3, and hides any such gain.
