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

**The aim of three times the usual wait is missed at 10 Mbit/s with no distance.** The least that can be asked for is a chunk, which holds that link for about 50 ms, and a small backup crosses it several times.
The simulated link takes turns by 16 KiB, and there most backups meet the aim. A cure must pause the refill while a backup crosses, or read parts of chunks.

**The cost.** On a fast link a refill takes 2 s longer, which is about the time that the bound needs to grow. Whether a long one is any slower has not been measured. At 150 ms the link was 57% used over the whole run, its start included.
While backups alone keep a queue on the link, the refill falls to one chunk for each round trip.

Packs that a client needs at once, the repair of three or more lost shards, and the last copies onto nearly full disks do not go through the bound.
