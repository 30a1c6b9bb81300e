# Archives

**Problem.** No command could put a copy where neither site reaches it, move backups to another cluster, or bring in another tool's history.
The obvious way, a restore to tape, loses dates and locks, and makes every later erasure's receipt a lie. [The manual](../docs/archives.md) says what was built.

## The format

An archive keeps the cluster's trees and sealed chunks as they are, in the order of their refs. The writer notes every pointer of every tree, sorts them
through encrypted runs on disk, and cuts the stream into files. So each pack is read once, and a second try plans the very same files.

| Option | Why not |
| --- | --- |
| New trees, whose pointers name places in the archive | It needs a map from ref to place, on disk at this size, and every node must be written and sealed again. |
| A set of refs in memory | It grows with the archive. |
| Several passes over the trees, each for a range of refs | Nothing is spilled, but the time is quadratic. |
| Signing only each file's age header | Whoever has the private key could put other bytes under it. So the sites sign the index, which has each table's digest, which has each chunk's. |

None of these was built, so there are no figures for them. The price of the choice is that a chunk which the cluster has under two refs is kept twice.

A writing resumes with the public key alone, so it cannot read what it wrote. It trusts a note beside each finished file, which has the digest of that file's plan under a keyed hash.
The index and the catalog are written twice, since every backup needs them. Keys are age's post-quantum kind, because a tape may be read in thirty years. X25519 keys are accepted too.

## The holds

An archive is a keyed record of cell 0 and an ordinary hold on each backup, with no new protocol between the sites. A hold is placed only while the record says that a copy may exist,
and ended only once it says that the copy is destroyed. A hold on the whole source would have been one change, but it would also stop the expiry of backups that the archive lacks.

Each use of a name is a round, and a hold carries its round. Without that, a slow release of January's archive could end the holds of the next one of that name.

## Imports

| Question | Choice | Rejected |
| --- | --- | --- |
| How is an erased backup known again, since its tombstone has only an ID? | An imported ID keeps the time and the last six bytes of its origin's, so a search of one range finds the backup or its tombstone. | A table of erased origins, which old erasures lack |
| How can an import never make a policy expire a backup? | The policy is planned twice, once with the cluster's own backups alone, and whatever either plan keeps or locks stays so. | A generation for each import, which would never thin; and imports that fill no period, which would lock them all |
| How do two sites not add one backup at once? | The first site reserves the source at the second, as for a quota. That waits for the second's earlier commits, and the second's log refuses imports meanwhile. | One home for all imports, which a client that reaches only the other site could not use |
| When do cases reopen? | Before the commit and after it, since one may close between. A closing that is under way no longer counts from the first call on, since the importer may die before the second. | Only before, as a reinstatement does |
| What does the approval of `--taken` name? | The source and the date. It is asked for before anything is read. | The source alone, which would be a licence to date any number of backups |

`--without-cases` fails if it cannot be told which files a case covers, as when a reopened case lacks its paths. A guess would bring erased files back with exit 0.

## Wrong guesses

- An imported backup first served as the next one's predecessor, like any other. Since it is compared with nothing, one that already showed an attack hid the alarm. It is now passed over if the cluster has a recent one of its own.
- A record's `Made.Earlier` looked like the place for an import's age. It means that a site adopted the record from its twin, so the age has a field of its own.
- The first tests ran simulated days to pass a policy's delay, and did not end. They now use seconds.
- A merge with the new Save dropped the line that hands an import's past to the commit. Only the linter's unused function showed it.

## Speed

The aim was 80% of a restore's speed, in under 500 MB. [The figures](../docs/figures.md#archives) meet it by their medians, but for the smallest input.

- A writing costs about 0.1 s more than a restore whatever its size, since its record, its holds and its signatures each need both sites.
- Large files are the narrowest case: 91% for 2 GiB and 88% for 8 GiB. The slowest of three runs had 66%, with over twice the others' system time. Two earlier runs had 86% and 94%.
- The writer takes half as much user time again as a restore. It verifies each chunk as a restore does, and then hashes and encrypts it. To skip the verifying would seal a rotten chunk into the last copy.

## The recorded check

Three runs on three cores had 26 faults and 49 archives, and broke no promise about archives. The second had cuts, and ended with 2 of 1,374 chunks stored twice.
The cluster had duplicates before any import had added a backup, so that is probably [S16](bugs/S16-chunks-stored-twice.md).
The third had only this client, with cuts and kills. Those held up three imports and no writing, which is over in a fraction of a second. A cut in the middle of a writing needs an aimed step, which is not written.
