# Refsets as differences

## The problem

Every replica stored each backup's whole refset. For an aged machine that is 0.5 to 1.3 MB a night, and so 1.3 to 3.3 TB
on each catalog node after seven years. All unlocked backups were one generation, so one expiry had cleanup mark them all again.
The aim was a third of the bytes, with no dearer commit, since applying on every replica bounds the night.

## The model

One machine has 1.7 million chunks, 77 to a pack. Each night 13% are new, in runs of 8, and fall on all of it (spread) or on a fifth (hot).
The table covers nights 119 to 150, encoded by the product's own code. A whole refset takes 1,306 KB (spread) or 529 KB (hot).
Each figure is the bytes stored as a share of that, spread and hot, with a whole refset on every nth night.

| Design | n = 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| `refset.Diff` from the last whole one | 0.69, 0.52 | 0.77, 0.44 | 0.86, 0.41 | 0.92, 0.39 |
| `refset.Diff` from the night before | 0.57, 0.50 | 0.50, 0.42 | 0.46, 0.38 | 0.45, 0.36 |
| Slots taken away, from the last whole one | 0.40, 0.44 | 0.41, 0.40 | 0.55, 0.39 | 0.73, 0.38 |
| Slots taken away, from the night before | 0.34, 0.38 | 0.23, 0.28 | **0.17, 0.23** | 0.14, 0.20 |

The first guess, a base and the patches that commits already logged, cannot reach a third. `refset.Diff` repeats a pack's 16-byte ID and all its
runs if it loses one slot, so a night's patch is 561 KB or 179 KB. A difference that counts packs and names only the lost slots is 149 KB or 95 KB.
Differences from one fixed base grow too fast in either encoding. So they form a chain, of at most 15.

| One run on shared cores | Spread | Hot |
| --- | --- | --- |
| Making a difference and checking it, on one node | 12 ms | 6 ms |
| Reading a refset through 15 links | 63 ms | 29 ms |
| Marking 16 nights whole | 1,004,382 packs, 194 ms | 435,936 packs, 68 ms |
| Marking them as a chain | 105,690 packs, 36 ms | 70,335 packs, 22 ms |

## The decision

**A link's base is a backup of the link's own generation.** A difference can only take slots from its base and add those that it lists.
So cleanup reads whole refsets and those lists, follows no link, and gets exactly the marks that it got before.

**Removing a base makes its direct links whole.** The store then never holds more than whole refsets would, and nothing of a removed backup stays behind.
Two other ways were only reasoned. A hidden base that lasts while links need it keeps a whole chain for each monthly backup, which is more than
today. Reverse differences, with the newest whole, make expiry free but have every commit write a whole refset on every replica.

**A replica stores the difference as it came.** It only compares the base's checksum. The node that made the difference has applied it and compared the bytes.
`BenchmarkNightsOfRefsets` applies groups to the real store in memory. It counts neither the log's work nor compaction, which both favour differences, nor
a read of the base from disk, which does not. These are the ranges of three runs.

| Bytes logged for a backup, whole and as a difference | µs on a replica, whole | As a difference |
| --- | --- | --- |
| 1,544 and 292 | 5.9 to 6.5 | 7.5 to 10.6 |
| 3,640 and 421 | 6.1 to 7.1 | 6.2 to 6.4 |
| 6,111 and 576 | 7.1 to 9.4 | 6.1 to 6.6 |
| 19,410 and 1,408 | 9.7 to 15.1 | 7.1 to 7.9 |

The first row lost, so refsets under 3 KiB stay whole, as most members of groups do. A group is still filled by the size of its whole refsets,
because a twin that lacks a base needs them all in one command.

**A chain's depth times its size is at most 32 MiB,** since every replica follows the chain when it removes a backup. Refsets of over 2 MiB
have shorter chains, and those of over about 7 MiB miss the third.

**Unlocked backups form a generation for each quarter in which they were made.** Expiry mostly takes the oldest, so it has one generation read again for each
period of retention in use: of seven years, one in 28. Of 150 nights it is still up to 91. A union for each source was rejected, since in a steady
state every source loses a backup every night. Shorter generations each repeat the machines' whole sets, in marks that every cycle sends.

## What it gains

`BenchmarkBytesOfAnAgedMachine` commits the model's 150 nights to the real catalog at both sites, a day apart, and counts all that the twin's state gains over the last 64.

| Changes | Whole refset | Stored for a backup | Share |
| --- | --- | --- | --- |
| Spread | 1,306 KB | 222 KB | 0.17 |
| Hot | 529 KB | 122 KB | 0.23 |

The aim of a third is met for a machine whose nightly backups are all kept. A backup whose neighbours have been thinned out is whole, as before.

## Tests

No backup of the simulation or of the recorded check has a refset of 3 KiB. `dev up --eager-upkeep` lifts the limits on size, and both use it, the simulation in three seeds of four.
A linker flag was rejected, since the recorded check would then judge another program than the one that ships. The recorded check passed with it for 120 s, with seed 6401: 7 faults and 5,014 requests.
A later run, with seed 6402, also had refiling, saved marks and the new repair of keys, and emptied or replaced disks, a cell and a site: 8 faults and 4,865 requests. Its two violations were two chunks stored twice
at each site, which looks like [S16](bugs/S16-chunks-stored-twice.md) and was not traced. The simulation starts at level 4, so it refiles only what a site copies from its twin. A test of whole nodes kills the leader after an upgrade.

## Refsets that are whole already

Those of 0.7.0, and those that a site copies from its twin, are refiled in the background, a source at a time.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who makes the difference | The leader. Replicas compare its checksum with that of the refset which it replaces. | Each replica. `Differ` could then never change its output between releases. |
| What is left to do | A queue of sources in the catalog. An adoption puts its source back. | One cursor. A single adoption would start the whole cell again. |
| The backup's place | It keeps its log index, by which parked backups and the daily check tell its age. Both generations then count as having lost a member. | A new index. |
| Circles | Only a whole refset on which nothing builds is refiled. | Comparing depths, which are only upper bounds. |

## What is left

- A site that is refilled gets its refsets whole, and needs room for those that refiling has yet to reach. Sending them as differences would spare the link too.
- A difference of over 896 KiB does not fit one command, so refiling leaves its refset whole.
- A lock that moves a backup to another generation makes it and its direct links whole.
- Removal has one more scan, and writes a whole refset for each direct link. That was not measured.
- [Saved marks](saved-marks.md) spare a new leader the reading of all this.
