# A refill over a thin link

**The problem.** In a stress run, an emptied site copied from its twin at 10 Mbit/s. 377 MB crossed the link for 88 MB copied, and small backups waited up to 97 s.
A cell asked for up to 256 MiB at once, which takes that link over three minutes, and gave each copy up after one. What had crossed was thrown away.

## Options

| Option | Result |
| --- | --- |
| One copy at a time on each node | Built for that run: 375 MB crossed for 277, and backups still waited 42 s. |
| A setting for the link's rate | Not built. The default would still choke, and the rate that is free changes with the night. |
| Bound the bytes asked for by the delay that they cause, as LEDBAT does for a TCP window | Chosen. |

The leader times a small call to the twin every 20 ms, and takes off the time of one to a cellmate, which is the wait for a processor. Each copy gets a share of the bound, and asks for no more at once.
A copy is no longer given up while its node answers, so nothing crosses twice.

## Getting the bound right

These are in simulated time, at 10 Mbit/s, where a small backup usually takes 59 ms.

| Version | Small backups beside the refill |
| --- | --- |
| No bound | about 1,000 ms |
| The bound doubles at every quick call | 700 to 990 ms, for most of the run. It had doubled several times before the first copy asked for anything, and a running copy cannot be slowed. |
| It waits 150 ms and four round trips after each change | 130 ms with one copy, and 250 ms with two, about half of the time each |
| It grows only while the delay is under half of the target | The same. Chance dips added up to a second copy. |
| From a third of the target, what is unused of it is dropped | 106 to 162 ms. The first backup, which opens the connections to the new nodes, takes up to 300 ms. |

The test first held every backup to three times the usual wait, which the first misses, and once in eight runs the second (181 ms against 175). It was then loosened to nine in ten, with 500 ms for the rest.
That excused the product. The strict demand is back as an expected failure, [N29a](bugs/N29a-refill-slows-small-backups.md), and the weaker one stays as a guard.

## Real processes

Each is one run, with a small backup every second or so.

| Link | Data | Crossed | Healthy after | Small backups: usual, median, slowest |
| --- | --- | --- | --- | --- |
| 10 Mbit/s, with the first bound | 304 MB | 306 MB | about 250 s | slowest about 1 s |
| 10 Mbit/s | 48 MB | 49.5 MB | 41 s | 0.06, 0.34 and 0.59 s |
| 30 Mbit/s, 150 ms round trip | 120 MB | 122.5 MB | 56 s | 0.81, 1.26 and 2.17 s |
| Unlimited | 600 MB | 605 MB | 5.3 s, and 3.2 s before | |
| Unlimited, 20 ms round trip | 300 MB | 304 MB | 8.6 s, and 6.4 s before | |

**That design missed the aim of three times the usual wait at 10 Mbit/s with no distance.** The least that it could ask for was a chunk, which holds that link for about 50 ms, and a small backup crosses it several times.

## Parts of chunks

Three things changed together, so their gains are not known apart.

- A copy can ask for as little as 2 KiB of a chunk. The twin reads the whole chunk each time, which is cheap at such rates, and a sum covers the joined parts.
- A running copy asks the leader for its share every 50 ms, so it can be slowed and sped up. Two always run, which keeps the link busy with small steps.
- A busy processor looks like a queue, and would now throttle a fast link to 4 KiB a round trip. So the bound has a floor: the largest padded answer that has crossed in about 4 ms.

Pausing the refill while a backup crosses was not built. It would starve under a steady night, and a backup would still wait for the chunk in flight.

**A failed version.** The floor was fooled by a shaper that lets bursts of 128 KiB through, as real ones do. The floor now falls whenever no call has escaped the queue for half a second.

**A failed run.** The test then failed in 1 run of 10: one backup took 3.4 times its usual time. A trace showed steps of one chunk that was four times the average, and a padded answer every four seconds.
With room in each step for two more chunks, and those answers up to a minute apart, the worst of 12 runs was 2.6 times. The delay had also been lowered by a cellmate's whole round trip, and not only by its lag.
With that mended, the worst of 12 was 2.2 times, and the refill took 2 to 6% longer. The rows marked "Final" below are from before these changes, and the next.

**Another.** A test of parking saw 9.7 MB cross for 1.1 MB of chunks: the padded answers had doubled up to 4 MiB. They may now take 24 KiB, and a hundredth of what has been copied.

Each row is one run of real processes on a crowded machine.

| Link | Build | Data, crossed | Healthy after | Small backups: usual, median, slowest |
| --- | --- | --- | --- | --- |
| 10 Mbit/s | With the false floor | 36, 38.7 MB | 31 s | 0.06, 0.19 and 0.27 s |
| 10 Mbit/s | Final | 36, 39.1 MB | 32 s | 0.05, 0.10 and 0.13 s |
| 10 Mbit/s | With the false floor | 304, 314 MB | 262 s | |
| 30 Mbit/s, 150 ms | Whole chunks | 90, 92 MB | 36 s | 0.86, 1.78 and 4.1 s |
| 30 Mbit/s, 150 ms | Final | 90, 93 MB | 36 s | 0.85, 1.21 and 2.03 s |
| Unlimited | Whole chunks | 600, 605 MB | 7.4 s | |
| Unlimited | Final | 600, 629 MB | 6.5 s | |
| Unlimited, 20 ms | Whole chunks | 300, 304 MB | 20 s | 0.18, 0.31 and 0.35 s |
| Unlimited, 20 ms | Final | 300, 308 MB | 18 s | 0.17, 0.27 and 0.37 s |

A later build took 0.08 s usually and 0.24 s at most at 10 Mbit/s, which is at the aim's very edge.
On the unlimited link, it twice sent 800 MB or more for 600. In the run that was traced, the cell's leader was demoted as slow and changed twice, and each change gave up the copies under way.
A copy now goes on for up to a minute after its leader has gone, and the next leader asks the same node for that pack. `TestCopiesUnderWayOutlastTheRefillingCellsLeader` fails without that.

**The cost** is 1 to 5% more bytes on the link, for the padded answers and the smaller steps. While backups alone keep a queue on the link, the refill falls to 4 KiB for each round trip.

Packs that a client needs at once, the repair of three or more lost shards, and the last copies onto nearly full disks do not go through the bound.

## Jitter was taken for a queue

**How it showed.** In a full suite, one wait for health in the short history took 218 s. The first guess was the busy disk, where a sync took 0.3 s.
Beside 25 busy loops on five cores the same wait took 166 s, after "empty a whole cell". A trace showed the bound at its least for all that time, and one pack of 4 MiB that crossed in 152 s, 2 KiB at a time.
Calls to the twin took 20 to 480 ms, and their mean was always over the target of 5 ms. The floor should have helped. But one slow padded answer uses up their allowance, and half a second without a quick call lowers the floor for two minutes.
A twin that is busy with the night's backups has the same effect on real machines.

These are in simulated time. The jitter was drawn at random with a mean of 30 ms, on a trip of 20 ms, for a refill of 8 MiB. The thin link has 5 Mbit/s, and its small backups may take 135 ms.

| Option | Refill under jitter | Slowest small backup on the thin link |
| --- | --- | --- |
| As before | 131 and 133 s | 81 and 100 ms |
| The least of the last eight delays is the queue, as in LEDBAT, and the rest is jitter | 4 s | Over 370 ms. The refill's own delays passed for jitter, which raised them further. |
| Jitter is what calls show while the bound is near its floor | 7 to 29 s | Over 200 ms in two runs of six |
| The same, and the bound grows only at a quick call | 11 to 27 s | 160 to 290 ms. A thin link has quick calls too, between two steps. |
| **The copies are held while the jitter is measured** | 11 to 36 s | 78 to 93 ms, in six runs |

Only a pause tells whose delay it is, which is why BBR has one too. The target is now at least eight times the jitter. The pauses make a refill over the thin link 3% longer.
Beside the same busy loops, the wait for health then took 19 s, in one run. That run had no other suite beside it, which the first had in part.

A node's start also made some 95 syncs in a row, which took 35 s at 0.3 s each. 56 of them were for the folders above its own, which are now synced side by side, in eight rounds.
