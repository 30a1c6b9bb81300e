# Objects as backups

## The problem

The hospital's databases and virtual machines have tools that speak S3, and none could use Lockvault. Keys, locks, holds and erasures belong to backups, so one version of an object has to be one backup.
A first trial through the public client showed what was missing. With 4 KiB objects, 64 at once:

| Step | Nodes' CPU for each, two runs |
| --- | --- |
| A backup, with a source for each object | 2.7 and 3.0 ms |
| The same in one source | 8.5 and 9.5 ms, since a backup whose parent has changed leaves its group |
| A stream in one source | 9.8 and 11.1 ms, since streams joined no group |
| A read | 3.5 and 2.9 ms, and a permanent audit entry |
| An erasure | 9.5 and 11.2 ms |

An empty object was refused and a small one marked as shrunk. Names were only in sealed manifests, and opening 4,840 of those took 0.3 to 0.4 s, or over a minute for a million.
Except where figures are given, the options below were reasoned through, and only the chosen one was built.

## The swap

| Option | Verdict |
| --- | --- |
| One intent that commits the new version and erases the old, as a redaction does | The old one may have another home, and a redaction cannot join a group. |
| Compare-and-set on the name for every put | It costs the first site a trip, and a busy key would starve. |
| The whole hash of the name in the log, so that the log can swap | Old log files would confirm a guessed name after its erasure. See [saving a name once](saving-a-name-once.md). |
| The new record names what it hides | Two puts that race name neither each other, and a site on old disks that copies only a tombstone learns nothing. |
| **Order alone hides** | A commit's order is above all that its home has, and is the same at both sites. So the commit is the swap, and a plain put needs no agreement. |

Two rules finish the job. The gateway erases the version before its own, or marks it as hidden if it is locked. And any erasure of an object first does the same for all that it has overwritten, so that an officer's erasure brings nothing back.
The mark is an ordinary two-site change, which the rules for old disks already carry. It also ends the record's retention, so the existing expiry removes it once it is free.

## Reads that agree at both sites

The twin lists a commit before its home does (R6). For backups that is shown as `unconfirmed`, but S3 has no such state, and a client could see a version at one site and then miss it at the other.
So a version takes effect when its home settles it. The home leaves it out until then, and the twin asks the home before it answers. That costs a trip only while a change of that name, or for a listing of that bucket, is in doubt.
With the home away the twin answers as R6 says.

A put under a condition reuses the reservation of R22. That was asymmetric, because all rivals there take the same path. Here a rival may be a plain put, which reserves nothing, so either site reserves, and plain puts wait for reservations.
A delete could still pass a conditional put: both succeed, and the key remains. Committing a delete marker first would order them, but then a bucket at its quota could delete nothing. So the erasure carries a digest of the name's rows, which both logs check.

A delete that finds nothing may be racing another, whose erasure has yet to see its leases out. It therefore has both homes finish the erasures of that name before it answers.

## Listing

| Option | Verdict |
| --- | --- |
| A sorted index in each endpoint, fed by a stream of commits | A restart means a full scan or names on the endpoint's disk, and each endpoint pays for every put. |
| Sealed names in the catalog, under one key for the bucket | An erasure would not destroy the name. |
| Labels in the log that keep the names' order | A put must find its neighbours, in about 20 key reads one after another, and two homes would assign labels at once. |
| **An index in the memory of two nodes of each site** | Nothing is written, and the death of one node or of any endpoint costs no wait. |

The index reads only the records that the log's events name. Events come just after a change can be seen, so a listing takes a snapshot, waits for its events, and applies them against that snapshot.
Applying them against a later state would have been simpler, but could drop a key whose overwrite fell in between.
If both keepers restart, a listing waits: 1.6 s for 49,000 objects on three cores, or about 30 s for a million.

## Multipart uploads

| Option | Verdict |
| --- | --- |
| One upload for all parts, which the endpoint renews | It dies with its endpoint, and each part's grants would have to reach the endpoint that completes it. |
| **Each part is a backup; the completed object presents their chunks' IDs** | It needs no new right (R4), and quotas and cases see the parts. Each part costs a commit, an erasure and an audit entry. |

Parts are cut one by one, so two or three chunks at each seam differ from a backup's. With 5 MiB parts and 64 KiB chunks that is about 3% of a shifted dump each night, and 30% over ten.
The completion therefore reads each seam and cuts it again.

## Locks by date

The first version made the countdown the date less the cluster's own. If both sites' clocks were fast at that moment, the lock was short by as much, and a second jump ended it.
That was found by reading, after it had been merged and before any release. The endpoint now sends the length by its own clock too, and the longer counts.

## How it was checked

Six clients at both sites race on one key with puts, conditional puts, deletes, reads and listings, and the history must be linearizable. Six rules were then taken out in turn, to see whether the tests notice.
They missed the second site's reservation and the wait for unfinished erasures, and caught the twin's wait and the guard in one run of three. Each of those four now has a scripted test that fails without it.
Repeats of the race then found [a real fault](bugs/O1-delete-passes-a-pending-put.md).

## Figures

Sixteen nodes, the endpoint and the client shared three cores of a machine whose load was over 100, with their folders in memory and 20 ms between the sites.
The command is `go test ./e2e/s3 -run none -bench . -benchtime 1x`. So the CPU times say more than the rates. [Those for 32 cores](#on-32-cores) are below.

| 4 KiB objects, one run | A second | Nodes' CPU | Endpoint's CPU |
| --- | --- | --- | --- |
| 50,000 puts into one bucket, 1,024 at once | 1,440 | 1.10 ms | 0.38 ms |
| Gets, 64 at once | 473 | 4.1 ms | 0.85 ms |
| Deletes, 128 at once | 281 | 7.1 ms | 0.57 ms |
| Pages of 1,000 keys, one at a time, with the client's parsing | 31 | 11 ms | 8.4 ms |

At that cost 5,000 puts a second need 7.5 cores. A page's work does not grow with the bucket, except where it must pass many delete markers.

| 512 MiB of noise, two runs | MB/s | Against `backup` or `restore` |
| --- | --- | --- |
| `backup` | 123, 118 | |
| One put | 123, 111 | 100%, 94% |
| Parts of 8 MiB, ten at once | 94, 82 | 76%, 69%: short of the 80% that was wanted |
| `restore` | 346, 287 | |
| One get | 432, 364 | 125%, 127%, but it writes no file |

With more cores a single put will fall behind, since its MD5 runs on one.

| Ten dumps of 64 MiB, each with 1% rewritten in four places and the rest shifted; one run | Stored |
| --- | --- |
| `backup` | 77.5 MB |
| Parts of 5, 8 and 20 MiB | 76.2, 76.7 and 76.7 MB |

**A wrong guess.** Erasing a source's newest backup scanned the whole source for the next, which a bucket cannot afford. A search by halves cured that, but took fifty scans for every small source too.
On a thousand nodes, applying a backup was then seen to take 870 µs in place of about 300, and this was the suspect. A small source is scanned again now.

## Dumps with other edits

Four long edits are the hardest case for seams, but not the only kind. This is one run of each, in MB stored for ten nights of 64 MiB with 1% rewritten.

| Each night | `backup` | Parts of 5, 8, 20 and 100 MiB | At worst |
| --- | --- | --- | --- |
| Four runs, which shift the rest | 77.5 | 76.5, 76.8, 77.2, 77.1 | 0% more |
| Eighty edits of 8 KB, which shift the rest | 134.4 | 133.5, 137.9, 129.5, 132.7 | 3% more |
| The same in place, as in a database's own files | 118.5 | 132.1, 134.6, 129.9, 133.8 | 14% more |

Dumps meet the aim of a tenth. Files that are edited in place miss it, and will miss it by more as they age. `backup` [splits](finer-chunks.md) a chunk when its parent shows such an edit, and an object has no parent.

## Large objects

A trace of one 8 MiB part, alone on two cores with 20 ms between the sites, showed about 40 ms in the client, 45 to read and cut it, 110 for its puts and 80 for its commit.
A completion took 130 ms for the seams, 30 for the tree, 85 for the commit and 130 to erase the upload's own record. Three changes were made:

1. An object's last chunks no longer wait for its other puts. That saves each part a trip to the other site, and its root goes with the commit.
2. A completion asks about a part's chunks while it sends the seam, for 64 parts at once in place of 32.
3. The MD5 is worked out beside the reading of the body.

| 512 MiB on 32 cores, three runs each in turn | Before | After |
| --- | --- | --- |
| Seconds until the last part of 8 MiB is answered (1 and 3) | 2.53, 2.51, 2.56 | 2.17, 2.42, 2.31 |
| Seconds for the completion (2) | 0.55, 0.57, 0.54 | 0.48, 0.50, 0.44 |
| In parts, MB/s | 175, 175, 173 | 203, 184, 195 |
| One put, MB/s (mostly 3) | 251, 249, 248 | 263, 258, 269 |
| `backup`, which did not change | 268, 378, 320 | 365, 344, 312 |

The first and the third were not timed apart.

**What bounds it.** The client keeps ten parts under way, so 64 parts are seven rounds, and each round ends with a commit at two sites while no bytes move.
Those commits, the upload's creation and its completion come to about 1.1 s. At 80% of `backup` the whole upload has 2 s, and `backup` itself needs 1.6 s to move the bytes.

| Not built | Why |
| --- | --- |
| Answering a part before its commit | The part would die with its endpoint, after a 200. |
| A part's commit that travels with its last put, and an upload that ends in its object's commit | These would save about a quarter of the time by the trace, but change the protocol. They are the next step. |
| Smaller puts, which leave sooner | They make smaller packs, which every later restore pays for. |

## On 32 cores

[The figures](figures-before-0.8.0.md#s3) have the last runs. By their medians, all three large transfers miss the aim of 80%: parts reach 57% of `backup`, one put 76%, and one get 68% of `restore`.
The single earlier run, in which the last two passed, flattered them. The benchmark's client read that get 8 KiB at a time. It now reads 1 MiB, and also sends parts of 32 MiB, but neither has been timed.

One run with a million objects ended after about 260 s. Its figures and its verdict were lost: only the start of the output was kept, and warnings about a 500 on idle connections filled that.
That fault is fixed. The run was not repeated.

## What remains

[The endpoint's page](s3-endpoint.md#what-remains) has the list.
