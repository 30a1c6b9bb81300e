# An independent review

A model that had written none of the code read the storage, log, transport, index, credential, backup and restore
packages against raft, Pebble, reedsolomon, zstd, crypto/tls and the system calls, then every default and caveat.
The catalog, the two-site protocol and cleanup were left to the simulation. The machine was shared and overloaded.

## Found and fixed

| Finding | What was done | Test |
| --- | --- | --- |
| A restore into an empty folder exited 0 with nothing synced, and `--overwrite` never synced its renames. | Contents are synced before they are named, and names before exit 0. | `TestRestoredFilesAreOnTheDisk` (contents only) |
| Only a command that exited 0 renewed a credential. A machine with one unreadable file always exits 7, so its backups would have stopped after 540 days. | Exit 7 renews too. | `TestR17_ABadBackupIsNeverCalledGood` |
| Renewal made the config mode 0600 and the caller's, so one `sudo` could take it from a service's user. | It keeps owner and mode. | `TestInstallToDisaster` (mode only) |
| `policy set` with only `--lock-monthly`, or with no rule, expired everything else after two days. | It needs `--keep-all` or a number of periods. | `TestALeftOutValueNeverMeansEverything` |
| `restore --overwrite --path "$UNSET"` overwrote with the whole backup. | An empty `--path` is refused. | The same |
| A prefix went to live backups first, so a repeated `erase 3fa9 --yes` could erase a second backup. | An erased backup makes its prefix ambiguous. | `TestThePrefixOfAnErasedBackupNeverNamesAnother` |
| A case opened with an absolute path matched nothing, and could be closed with the files still in every backup. | Such a path is refused. | `e2e/locks/cases_test.go` |
| Where an ACL was refused, its mask became the group's permission. | The entry is left to its owner alone. | `TestARefusedACLOpensAFileToNobody` |
| A disk that another program filled stopped the node at every start, since the log is written first. | A ballast file, given up through `vfs.OnDiskFull`. | `TestDisksFilledByAnotherProgramStopOnlyNewBackups` |
| One pack out of reach failed a whole read. With a different one at each site, the restore failed at both. | A failed read is repeated with a quarter of its packs, and each call takes the sites by turns, whatever other calls have found. | `TestRestoreTakesEachPackFromTheSiteThatCanReadIt` |
| Most calls gave up after 4 s of refusals, which an election under load can outlast. | Once a node answers, a call keeps trying for 10 s. A refusal during a cut now takes that long too. As the default of every route, it also kept repeating a commit that could never succeed until its upload timed out, so the client asks for it. | `TestAnyCallOutlastsASlowElection` |
| Pebble repeats a failed compaction at once, so a full disk made the index spin and flood the log. | It pauses for a second. | `TestAFailingCompactionDoesNotSpin` |
| A node would not start under a folder that it may enter but not list. | One `folder.Make` serves the log and the shards. | `TestAClosedFolderAboveIsNoErrorButAFailingOneIs` |
| A test had stopped checking that a removed pack stays refused in later cycles. | It checks that again. | `TestRemovedPackStaysGoneAndLeavesNothing` |
| The simulation never compared the listings of a backup that it had passed over as just due. | It compares them all again at the end. | `internal/sim` |
| The manual gave the default chunk size as 32 KiB. | It is 64 KiB. | |

## What exit 0 of a restore means
The first version reasoned that the backup is still there. But whoever sees exit 0 may erase it, or start the
database, and a power cut then leaves empty files under the right names. Syncing each file would cost a journal
write apiece, so 64 are synced singly, 16 at once, and more by one `syncfs`. Large files are handed to the disk as they
are written, which leaves little for the end. The added time was not measured.

## Looked at and left
- **Reused buffers.** The frames, lent requests, borrowed bodies, shard buffers, backup buffers and zstd scratch were
  each followed to their last user. None is reused early: every path that fails or is cancelled drops its buffer.
- **Exit codes.** A missing or damaged config stays 2, which the backup timer does not retry. A destination that is not
  empty stays 1: the same command line is right once the folder is emptied.
- **A million files in one folder.** For 200,000 one-byte files, a bare loop took 16.3 s of system time to create them and
  7.0 s to rename them, or 5.3 s in name order. So most of the cost is the file system's, with or without a staging.

## Design
Nine copies of a wake-up became `wake`, five of a folder sync `folder`, and two checks of the chunk size one.
A scan for repeated lines found only declarations. Of the functions that no command reaches, one was dead; tests or
the client's users need the rest. No product file is over 400 lines. The import rule left out many of
the packages; it now gives each a layer, and treats a new one as the lowest. It caught five wrong imports that were planted to try it.

## The second review: changes since 0.1.0

Again by a model that had written none of them, on a shared machine whose load average was 200 to 900. Each of
the first seven had a failing test before its fix.

| Finding | What was done | Test |
| --- | --- | --- |
| Stalled restores held 76 to 108 MiB alone, and 126 beside other tests, against a limit of 106. The cache was the first guess. The heap profile showed twelve replies at 4 MiB, twice each: a full one is a little over 2 MiB, and pools had only powers of two. Replies encoded at once also all found the same room. | Large buffers come in eight sizes a doubling, and a reply is charged before it is encoded. Four runs held 38 to 65 MiB. | `TestRestoresThatStallHoldBoundedMemoryAndShutNobodyOut` |
| A site that opened first logged an upload, and its twin, still comparing, ended it as one that it had forgotten. Forty backups at a founding hit this in every run. | A node's first Begin waits for one probe of the twin, which answers none until it is open. An upload that is open while the twin restarts can still be ended, and the error now says so. | `TestABackupBegunAsTheClusterIsFoundedSucceeds` |
| With one site out of reach, a restore called the other's missing chunks lost. | It exits 5. It still restores the rest rather than wait, since that site may never return. | `TestAChunkIsNotCalledLostWhileTheOtherSiteMayHaveIt` |
| `check` opens a chunk once, with the first key that it meets. A wrong one damaged every backup that shared the chunk. With that mended the test still failed 3 times in 5: a wrong key that came second was never tried. | It keeps two bytes of each first key. Where keys differ, each backup tries its own. | `TestAWrongKeyInOneTreeDamagesThatBackupAlone` |
| A repeated commit could store key shards after an erasure. | See [key-slots.md](key-slots.md). | `TestR15_ShardsThatAnErasureOvertakesAreNeverStored` |
| Renewals were not audited. | They are, at the site that signs. | `internal/enrol` |
| `case redact` passed over locked backups itself, so no refusal was audited. | It asks for them. A lock may end meanwhile, so it confirms first. | `TestErasureRequests` |
| The pacer of compactions sat in `folder`, which the client imports, and brought Pebble's file system with it: 364 packages against 270. | It moved to `node`. | `TestTheClientLinksNoStorageEngineOrConsensus` |
| A twin of 0.1.0 does not echo an intent's round, so after its restart a new home could never have settled that change. | The home fills in the round that it asked with. No twin echoes it. | `internal/catalog`, `internal/sim` |
| A restore test took the first renewal of a lease for the last check, and failed on a slow machine. | It runs in simulated time. | `TestLargeFilesComeBackWithEveryByteAndHole` |

Looked at and left:
- **Old and new replicas of one cell differ on rounds.** If the twin restarts whole while a change is undecided, an old replica settles a decision
  that a new one passes over. Nothing tells a cell that all of its nodes are new, so the changelog says how to avoid it. This was read, not reproduced.
- **A rolling upgrade** of 16 real nodes from 0.1.0 was stopped at seven points. At each, old and new clients restored each other's backups from
  both sites, and a lock and an erasure went through. `check --read-data` and `audit verify` passed at the end.
- **Loans and borrowed puts** were followed to their last user, and none is reused early. Direct writes' seams and the working certificates were read too.
- **The race detector** reported no race. Its own runtime aborts in two tests of `twin` that simulate many days, and crashed once in `node`.
  That package did not finish in 14 minutes under it, so its tests of power loss, slow nodes and stalls under load were run without it.
- **Repeated lines** outside generated code were nearly all imports and declarations. No product function is unreachable but `client.ParseSpan`, which is for the client's users.

## The third review: fronts, early keys, floods and the key scrub

It found no bug. Three things had no test, and each new one was checked by taking out the code that it guards.

| Guards | Test | What it took |
| --- | --- | --- |
| The copy of a borrowed Put that is answered ahead | `TestR1_APutThatIsAnsweredAheadKeepsItsBytes` | Without the copy, the first version failed 2 runs of 5, and 6 of 8 with slow syncs. On one processor, and with a second upload counted as a failure, it fails 10 of 10. |
| The cut of flushed tables, and the deletion that is skipped | `TestTablesThatOnlyGrowStayOutOfCompactions` | See below. |
| The scrub of key slots | `TestTheScrubFinds...` in `keys` | A rotted slot and a missing one take different paths, so each has a test. |

The first version of the second test grew one table at two ends from an empty store, and failed. The first flush makes
one file that spans both ends, so later files at the inner end overlap it and go to level 0, to be compacted.
That costs only time, and was left. The test now grows each table at its last end.

A test of `cell` once hung for good. Pebble's in-memory file system takes its read lock twice in `Link`, `Lock` and
`ReuseForWrite`, so a `CrashClone` between the two stops both. `disktest` makes it wait for those calls.

## The fourth review: assumptions and defaults again

A model that had written none of it read the log, state, shard, index, key, transport, gateway, backup and restore code against
raft, Pebble, reedsolomon, zstd, crypto/tls, archive/tar, pflag and the system calls. It then asked of each caveat in the manual
what happens to someone who has not read it. The storage libraries gave two findings, and the defaults most of the rest. Each test failed before its fix.

| Finding | What was done | Test |
| --- | --- | --- |
| Only the packaged timer left the master secret out. The manual's own recipe for a server saved it, and so did the timer where `init` had run in a home folder. | Backups skip files that hold this cluster's secret. | `TestDefaultsNeitherLeakNorMislead` |
| `restore --tar` that failed between two entries left an archive without an end marker, which readers take for whole. It took files of 2 KiB to put a cut of the buffer there. | Output ends only inside a file or between entries. In the second case a failure adds a block that is no header. | `TestAnArchiveThatIsCutShortNeverReadsAsWhole` |
| A case with `--sources a,b` or `--path 'x/*'` found nothing, and closed with the files still there. | `case open` refuses them. A mistyped path still looks like one that no backup holds. | `TestErasureRequests` |
| A restore of an incomplete backup said nothing of it, and `latest` may be one. | It says so. It exits 0, since it is a true copy of the backup. | `TestR17_ABadBackupIsNeverCalledGood` |
| An erasure whose result could not be printed exited 5, "nothing changed". | `printDone` serves every change to a backup. | `TestDefaultsNeitherLeakNorMislead` |
| The manual's `invite > FILE` left tokens readable by all. | `invite` narrows the file's mode. | The same |
| pflag reads `--daily 030` as 24, and humanize `1,5GiB` as 15. | Counts are decimal, and a comma is refused. | The same, `TestSizes` |
| An absolute exclude with `//` matched nothing. | It is cleaned, as paths are. | `TestExcludes` |
| Two daily jobs counted from the leader's election, so with a new leader each day neither ran. One moves the date by which certificates expire. The other is the check that stops backups inheriting chunks lost in another cell. | Each node counts across reigns. | `TestTheDateMovesThoughNoReignLastsADay`, `TestTheDailyCheckRunsThoughNoReignLastsADay` |
| Raft panics to stop its process. Most of its steps run in a handler, whose panic the server recovers from. | The replica stops, and the node starts again. | `TestAReplicaStopsOnceRaftHasPanicked` |
| `vfs.OnDiskFull` does not watch `SyncData`, which is how the log syncs. | A node that stops for want of space gives up its ballast. | `TestTheBallastGoesWhenASyncFindsTheDiskFull` |

### Which files hold the secret
| Option | Why not |
| --- | --- |
| Always exclude `/etc/lockvault` | It misses `secrets.json` and copies in home folders. |
| A marker file, like `CACHEDIR.TAG` | Anyone who can write to a shared folder could take it out of the backups. |
| Look at each file's first bytes as it is read | Files that are inherited from the parent are never read, so a leak would go on. |

So the listing opens the few files with a likely name, and skips one only if its master secret derives this client's dedup secret.
Another cluster's secrets are saved like any file.

### Looked at and left
- **Lost chunks and parents.** A backup does not claim what it inherits, so the guess was that it inherits known losses for good. The test
  passed at once: the leader's own check marks the parent. It stays, as `TestLostChunksAreSentAgainThoughNobodyRunsACheck`.
- **`EIO` in the log or the state** stops the node at each start, where wrong bytes make it rejoin. Such a disk should be replaced.
- **crypto/tls never changes a connection's key by itself.** RFC 8446 gives AES-GCM its full margin for about 400 GB, which a busy link between nodes can pass.
- **`--keep 6m` is six minutes**, as the command line's contract has it.
- **An unmounted disk below a PATH** is saved as an empty folder. Only a PATH itself is refused for turning empty, so the manual says to name each file system.
- **Design.** Outside generated code, the largest repeated runs are imports and declarations. Only tests and the client's users call the
  few functions that no command reaches. The import rule caught three wrong imports that were planted. The certificate shown to release 0.1.0 is gone.

### The changes made beside it
The product's diffs from 8b2ce2a to c13b781 were read too (ed5c02d only in part). They gave one finding: marking the heap for huge pages
made `status` count 2 GiB too much for each busy node (fixed in 042e943). A rolling restart of 16 nodes from the previous build, with old and
new clients backing up, passed each of three times. The changes for wide clusters were read but not run.

## Plain use of 0.6.0's last changes

A model that had written none of the code ran the real programs under random use. Seven sources saved edited files, streams, images and trees, with parking, erasures and cleanup.
Each backup that was drawn for a check was compared with its source through a restore, a rollback or a mount. Two S3 clients made puts, deletes and multipart uploads through two endpoints.
Nodes were killed and paused, the link was cut, and sites were killed. At the end, one site alone restored every backup that was left.

Seven runs, on 16, 24 and 48 nodes and on builds up to 62ce678e, made 3,083 backups and 2,434 S3 writes under 151 faults. None found wrong bytes or a loss.
A read through a mount that failed or listed too few files was counted and not judged, and none did. One copy of a part got `NoSuchKey`, probably because the other client had deleted its source. The two later runs ruled that race out, and had none.

| Also tried | Result |
| --- | --- |
| 24 backups by dirty bitmap, and 240 parked backups whose commits met a kill of each site. That build had two changes on trial, to images' batches and to those commits. | All the images matched. The backups kept their order and locks. |
| Ransomware marks with two series, renamed files, `--reread`, a redacted parent and parking | Each attack was marked, and `last-normal` chose the backup before it. An edit of only 20 files was not marked, as the manual says. |
| Eight erasures at once against a limit of three; placing another's hold again in order to release it; removing a policy before setting a shorter one | Three erasures went through. All the rest needed approval. |
| Recovery credentials under ten kinds of outage | None needed an officer. |

Nothing tried the ext4 check of a file's list of blocks, or the rulings on lookalikes. What the same reader found in jobs and recipes is with [the manual's warnings](warnings.md#the-pages-of-060).
