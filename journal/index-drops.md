# Dropping reclaimed chunks from the index

## The problem

An owner must read an entry before it drops a ref from it, since the entry may have other copies, or a newer one. A night's cleanup drops 180,000 chunks on four nodes each, and those reads took 5.5 s: 3 to 5% of the night's CPU.
[An earlier try](index-hubs.md#what-did-not-work) read each request in key order, and gained nothing. But a trim sent four packs' worth at a time, so an owner got about a hundred rows, and no two shared a block.

## Options

A trim now gathers up to 262,144 chunks before it drops them and logs that (dca789f3). An owner holds a request of 128 drops or more for 100 ms, so that those of all cells meet.

Microseconds for each entry that is read, of 320,000 in two files, on a busy machine. The ranges are over up to three runs of `BenchmarkReadingForDrops`.

| Way to read | One entry in 16 | One in 64 | One in 1,024 |
| --- | --- | --- | --- |
| Each by itself | 4.5 to 6.6 | 4.9 to 6.0 | 4.6 |
| One pass over all entries (bed56ef8) | 2.9 to 3.5 | 7.1 to 12.5 | |
| Plain seeks in order | 2.2 | 3.7 | |
| **Seeks in order that use the files' filters** (232f8bb3) | 1.6 to 2.9 | 2.4 to 3.5 | 2.4 |

I had expected the pass to win, at 60 ns a step. A step took 180. The last column repeats few keys, which stay in the processor's cache, so it flatters the seeks.

Deleting without reading was not built. A repeated drop would remove the entry of a chunk that had been stored again, and the counts would drift.

By these figures a night saves 2 to 3 s of CPU, which is too little to show by itself in a whole run. A `gc` that reclaims over about a thousand chunks takes 0.1 s longer.
