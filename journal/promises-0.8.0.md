# The promises of 0.8.0, as a tester judged them

A tester (a model) who wrote none of the product gave each promise a verdict. The IDs are those of [0.7.0's verdicts](promises-0.7.0.md): B for the brief's 24 promises, and K and U for the manual's 182. The N rows are new in this release.
[The release's record](record-of-0.8.0.md) has the commits, the runs and every failure.

| Verdict | Means |
| --- | --- |
| Held | A check from outside showed no violation: a judge of the record, a step of `checker.aimed`, a script of an earlier bug, or a trial by hand. Each covers some cases, and proves nothing of others. |
| By tests | Only the authors' own tests stand for it. The tester chose them by their names, and neither read nor ran them. That goes for every test that is named here. |
| In part | The evidence leaves out the part that is named. |
| Held, but for the known limits | The same as "Held", but a limit that the manual states contradicts the promise as it is written. No limit excuses a B promise, so those are not wholly kept. |
| Broken | A run or an open bug contradicts it. |
| Not checked | Nobody tried it for this release. |

In the evidence, a judge is named by its kinds of violation, and a script by its folder and name. The scripts are kept outside the project.
The nodes' data was in memory, so no check from outside cut a disk's power. [The night on separate machines](where-the-time-goes.md#the-power-cuts) did, on an earlier commit.

## The brief

| ID | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| B1 | Saved at both sites | Held | `saved-at-one-site`, `one-site-cannot-restore`, `change-accepted-while-cut`, `open/commit-is-acknowledged-without-its-key`, `TestPowerLossLosesNothingAcknowledged` |
| B2 | Restores from any surviving site | Held, but for the known limits | `saved-backup-missing`, `wrong-bytes`, `files-missing`. A site on images of whole machines (X1) or under refill lacks backups, and a cut can keep one in doubt (L42). |
| B3 | A failed backup leaves no trace | Held, but for the known limits | `failed-backup-listed`, `phantom`. One that exits 6 can be listed as `unconfirmed` (L12). |
| B4, B7 | Locks hold | Held | `lock-broken`, `lock-date-went-back`, step `locks`, `quorum/two-disks-forget-a-lock`. Root on both sites' nodes is beyond it. |
| B5 | Refused, never queued | Held | `refused-erasure-done`, `refused-change-done`, `promises/refused-erasure-acts-after-rollback` |
| B6 | Erased means gone | Held, but for the known limits | `erased-data-restored`, `erased-data-placed`, `erased-data-streamed`. X1 and X2 break it as written, and each has a test that is expected to fail. |
| B8 | Space is reclaimed | Held | `space-not-freed`, `bytes-left-on-disk`, step `dead_bytes` |
| B9, B10, B14, B18, B20 | Cleanup is safe | Held | `wrong-bytes`, `restore-called-damaged` and `saved-backup-missing`, with cleanup every 2 s and refsets stored as differences |
| B11 | Listings agree | Held, but for the known limits | `listing-lacks-saved-backup`, `sites-differ`. L11 is the limit. After wrong clocks the order can be wrong (L54), which `not-oldest-first` showed six times. |
| B12 | A cut refuses only commits | Held, but for the known limits | `change-accepted-while-cut`, `read-refused-by-whole-site`. L42 and Q4 each refused one read, and Q4 stopped a recovery in step `postgres`. |
| B13 | Each chunk is kept once | Broken | `duplicates` in four of the last six runs, for at most 1.1% of the chunks. S16 is open, and costs only space. |
| B15 | 200 servers within an hour | In part | Step `restore_storm` restores 200 small sources in memory, with no lookup. On spinning disks P90 is open. |
| B16 | Seven years | Held | Step `locks`, `open/seven-year-lock-by-date-is-refused` |
| B17 | Erasure requests take effect | Held, but for the known limits | `closed-case-left-data`, `redacted-data-restored`, `release-0-7/case-closes-over-windows-path`. A case misses some copies (N6). |
| B19 | Erasure destroys keys | Held, but for the known limits | `erased-key-left`, `keys-left-on-disk`, step `key_shards`. F326 and J8 leave shards. |
| B21 | Fast clocks end no lock | Held | `lock-broken` under the fault `skew`, step `locks` |
| B22 | Written in Go | Held | Every check here ran a build without cgo. |
| B23 | A thousand small nodes | Not checked | The authors ran [1,000 nodes](where-the-time-goes.md) on an earlier commit. No tester did. |
| B24 | Chunks by content, a global index, mark and sweep | In part | `M12-sent-twice` judges the index. Cuts and generations rest on `TestCutPointsAndKeysNeverChange` and `TestGenerationsGiveTheMarksOfAFullTrace`. |

## The cluster

| ID | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| K1, K6, U1 | Exit 0 is done at both sites | Held | `saved-at-one-site`, `one-site-cannot-restore`. Each run ends with each site alone, less two nodes of each cell. |
| K2, K7, U2 | A failure changes nothing | Held | `failed-backup-listed`, `failed-dump-saved`, `phantom` |
| K3 | Exits 3 and 5 are final | Held | `refused-change-done`, `promises/late-copy-repeats-a-change` |
| K4 | Exit 4 means absent | Held | `saved-backup-missing`, `protocol/erase-exits-4-before-wipe`, `protocol/forgotten-backup-called-absent` |
| K5 | Exit 6 settles | In part | `sites-differ` judges the last listings, and not the three minutes. |
| K8 | Both sites list alike | Held | `listing-lacks-saved-backup`, `promises/redacted-copy-listed-at-one-site` |
| K9 | An unconfirmed backup restores | Held | Step `unconfirmed`, `read-refused-in-doubt` |
| K10 | Reads go on with a site away | Held, but for the known limits | As B12 |
| K11 | No commit over unreadable chunks | Held | `promises/backup-acked-with-three-disks-lost`, `quorum/backup-acked-over-emptied-disks` |
| K12 | Wide packs | In part | The record had none. `open/narrowed-refill-never-finishes`. The size and the loss of a rack rest on `TestWidePacksTakeAQuarterMoreThanTheirBytesAtEachSite` and `TestOnlyLargePacksInCellsThatOutlastARackAreWide`. |
| K13, K14 | Locks never end early | Held | `lock-broken`, `lock-date-went-back`, `limits/shorter-lock-exits-0` |
| K15, K16 | A lock's end and its limits | Held | Step `locks` |
| K17 | Holds | Held | `hold-broken`, `source-hold-broken` |
| K18, K19 | No early expiry | Held | `saved-backup-missing`, `expired-too-soon-after-cut`, `release-0-5/hold-lost-to-expiry-after-cut` |
| K20, K21 | What a policy keeps | Held | Step `policies`, `release-0-7/two-dumps-of-one-name-lose-a-database`, `release-0-7/dated-folders-expire-each-other`, `release-0-7/two-names-share-a-series` |
| K22 | A policy locks at once | Held | `policy-lock-broken`, `policy-lock-missing` |
| K23 | A policy's delay | Held | Step `policies`, `limits/policy-preview-hides-expiry` |
| K24 | Unusual backups | Held | `wrong-alarm`, `wrong-last-normal`, `release-0-7/new-paths-hide-an-attack`, `release-0-7/attack-in-three-steps`, `release-0-7/encrypted-backup-takes-the-period` |
| K25 | Running restores stop | Held | `erased-data-placed`, `erased-data-streamed`, `promises/blocked-cat-writes-after-erasure` |
| K26 | Keys are destroyed first | Held | Step `key_shards` |
| K27 | Receipts | Held | Each run fetches and verifies up to 40 at each site. Step `cases` searches one for names. |
| K28 | No erasure without its receipt's file | By tests | `TestLocksHoldsAndErasure` |
| K29 | A redaction is whole | Held | `redaction-lost-backup`, `backup-listed-twice` |
| K30 | A case closes only when clean | Held | `closed-case-left-data`, `open/case-closes-over-a-running-put`, `open/case-stays-retained-over-a-parked-backup` |
| K31 | Lookalikes | Held | `lookalike-missed`, `false-lookalike`, `ruling-not-followed` |
| K32 | Links | Held | `limits/case-misses-later-hard-link`, `limits/case-misses-files-behind-symlink` |
| K33 | Slips in `case open` | Held | Step `cases` |
| K34 | The exits of `case redact` | Held | `case-redact-exit` |
| K35 | A returning backup reopens cases | Held | `release-0-5/reinstate-leaves-case-closed`, `open/returning-parked-backup-reopens-no-case` |
| K36 | A case's export | Held | Step `cases`, `access/altered-export-verifies` |
| K37 | Cleanup is safe | Held | As B9, and `open/erased-bytes-stay-beside-a-waiting-parked-backup` |
| K38, K39 | Erased bytes leave in time | Held | `bytes-left-on-disk`, step `dead_bytes`, `storage/hung-backup-keeps-erased-data` |
| K40 | Second copies are given up | In part | Step `duplicates` and `promises/chunks-stay-stored-twice` saw them given up. "Once per site" is broken, as B13 is. |
| K41 | A full cluster | Held | Step `full`, `release-0-5/repair-fills-cell` |
| K42 | Quotas | Held | `quota-exceeded`, `M1-quota`, `limits/parallel-backups-pass-quota` |
| K43, K44, K45 | Parked backups restore, and commit | Held | `parked-backup-missing`, `parked-backup-listed`, `parked-backup-not-committed`, `date-changed` |
| K46 | They pass no newer backup | Held | `latest-is-stale`, `open/parked-backup-passes-a-newer-saved-one`, `open/policy-expires-the-newest-parked-backup` |
| K47 | Erasing a parked backup | By tests | `TestR24_ErasingAParkedBackupNeedsBothSites`, `TestR24_AHoldOnItsSourceCoversAParkedBackup` |
| K48 | A revoked machine's parked backup | Held | `open/revoked-machines-parked-backup-is-committed`, `open/wrong-clocks-admit-a-revoked-parker` |
| K49 | Parked names | Held | `open/parked-name-is-said-not-to-exist`, `open/one-site-parks-two-contents-once` |
| K50 | One site's holds | Held | `hold-broken`, `hold-forgotten`, `open/old-disks-drop-a-lone-hold` |
| K51, K54 | Revocations | Held | `revoked-accepted`, `promises/paused-node-serves-revoked-credential`. Revoking a person at one site alone leaves their S3 keys, which is a known issue. |
| K52, K53 | Roles | Held | `role-exceeded-*`, `TestEveryCallIsOpenToItsRolesAlone` |
| K55 | Tokens | Held | `token-spent-twice`, step `tokens` |
| K56 | Recovery credentials | Held | `credential-outlives-restart`, `recovery-credential-ended-early` |
| K57 | Renewal and wrong clocks | In part | `needless-error` under the fault `skew`. Renewal rests on `TestNodesCertificatesRenewThemselves`. |
| K58, K59, K60 | Approvals | Held | `acted-without-approval`, `approval-used-twice`, `approval-outlives-officer`, `erased-beyond-limit`, `release-0-7/job-locks-without-an-officer` |
| K61 | Nobody approves herself | Held | `approved-own-request`, `open/officer-approves-own-admin-with-second-role` |
| K62 | The secrets file's use is audited | By tests | `TestACredentialFromTheSecretsFileIsAuditedOnceAndRaisesAnAlert` |
| K63 | The trail is complete | Held | `not-audited`, `removal-audited-twice`, `setting-audited-twice` |
| K64 | `audit verify` | In part | Step `trail`, and the end of each run. Edits and gaps rest on `TestVerifyAuditFindsAnEditOrAGapInEitherCopy`. |
| K65 | No names in logs and metrics | Held | Step `cases`, step `monitoring` |
| K66 | Old and empty disks catch up | Held | `heal-failed`, `one-site-cannot-restore` |
| K67 | A cell that has forgotten is silent | Held | `quorum/two-disks-forget-a-lock`, `operator/old-site-hides-newer-backups`, `release-0-5/last-second-is-forgotten` |
| K68 | Wrong disks destroy nothing | Held | `operator/snapshot-start-destroys-later-keys`, `operator/empty-cluster-ignores-its-marks` |
| K69 | Images of whole machines | Held | Step `last_backup`, `promises/old-machines-restore-erased` |
| K70, K71 | Histories that meet | Held | Step `histories_meet`, `release-0-5/hold-lost-when-histories-meet`. Policies that differ rest on `TestR17_AMergeLetsNothingExpireThatEitherHistoryKeeps`. |
| K72 | Replacements are refused | Held | Step `replaced`, `operator/site-replace-drops-last-copy`, `open/replacement-drops-the-last-good-copy` |
| K73 | Reshaping under load | Held | `reshape-failed`, step `replaced`. F303 is open. |
| K74 | The plan, the secrets and one site | Held | Step `installed` |
| K75 | Missing mounts | Held | `release-0-5/backups-on-unmounted-disks-are-lost`, `TestANodeWithoutAStateFolderDoesNotStart` |
| K76 | No error, and 2 s at most | Held | `needless-error`, `stall-on-node-failure`, step `failover`, `release-0-5/one-broken-link-stalls-backups`. Only the runs of slow nodes had the limit of 2 s. See N18 too. |
| K77 | Slow nodes are demoted | In part | Step `failover` slows one disk. The limit of two and the 10 s rest on `TestN78_AThirdNodeThatFallsIllIsDemotedToo` and `TestANodeThatIsSlowOnlyUnderLoadReturnsEverMoreSeldom`. |
| K78 | Rot is never served | Held | `wrong-bytes` under the fault `rot_node`, `storage/repair-overwrites-surviving-pieces`. Repair after 10 s of silence is no longer promised for a lone node with many shards. |
| K79, K80 | Loss is named, and not inherited | Held | Step `damage`, `promises/check-calls-repair-damage`, `operator/lost-keys-called-safe` |
| K81, K82, K83 | `status` tells the truth | In part | `falsely-healthy`, `*-cried-wolf`, `open/status-says-backups-work-while-none-can`. `failures_tolerated` was not tried, and [a status can lag](record-of-0.8.0.md#changed-tests) by a moment. |
| K84 | Its warnings | In part | Step `full`, step `histories_meet`. The rest is `TestStatusNamesWhatIsWrong`. |
| K85 | The report | Held | Step `monitoring`, `release-0-7/report-hides-a-failing-dump`, `release-0-7/delete-marker-counts-as-a-backup` |
| K86 | Alerts and the dashboard | In part | Step `monitoring`, `operator/refused-backups-raise-no-critical-alert`. The other alerts rest on `TestAlertRules`. |
| K87 | Earlier stores open | Held | The record's upgrade, a store of 0.6.0 by hand, `limits/shrunk-mark-missed-after-upgrade`, `TestTheReleasesStoresOpenWhole` |
| K88 | Earlier clients go on | Held, for 0.7.0 | The record's upgrade. By design, clients of 0.5.0 are now refused, and so are backups of files by 0.6.0. |
| K89, K90 | Upgrades host by host | Held | `upgrade-finished-too-soon`, `new-format-before-finish`, `old-release-runs-after-upgrade` |

## Clients and connectors

| ID | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| U3 | A backup carries on | Held | `needless-error`, step `lost_terminal` |
| U4 | An interrupted backup resumes | By tests | `TestAnInterruptedBackupResumesAfterRoutineCleanupButNotAfterGC`. The record's client `resumed` judges only the bytes. |
| U5 | An emptied source is refused | Held | Step `changes`, `open/emptied-folder-is-saved-after-another-job` |
| U6 | A missing mount | Held | Step `incomplete`, `client/missing-mount-unnoticed`, `release-0-5/moved-mount-goes-unnoticed` |
| U7 | Unreadable paths are named | Held | Step `incomplete`, `client/unreadable-file-called-vanished` |
| U8 | Torn files | Held | `open/mapped-file-is-saved-torn`, `client/write-in-progress-stays-stale` |
| U9 | Files that move | Held, but for the known limits | Step `incomplete`, `client/move-between-mounts-unnoticed`. C80a is the limit. |
| U10 | Skipped only on proof | Held | Step `changes`, `client/same-time-edit-stale-on-exfat` |
| U11 | Shares are read whole | By tests | `TestR17_OtherBytesUnderTheSameStampsOnAShareAreSaved`, `TestARoundReachesEveryNameInThirtyBackupsOrDays` |
| U12, U14 | Secrets are skipped, and excluded mounts untouched | Held | Step `left_out`, `client/key-shards-after-free-slots-saved` |
| U13 | Patterns | Held | Step `left_out`, `client/exclude-drops-other-files` |
| U15 | Edits cost only their fragments | Broken | F335 is open, and costs only space. `wrong-bytes` judged the restores. |
| U16 | Under 300 MB | Held | Step `memory`, `client/attributes-exhaust-memory` |
| U17, U18 | Failed dumps and pipes | Held | `failed-dump-saved`, `pipe-not-refused`, `release-0-5/failed-pipe-is-committed` |
| U19, U20, U22 | Names that are saved once | Held | `once-saved-twice`, `once-accepted-other-bytes`, `once-read-wrongly`, `open/once-repeat-drops-its-lock-and-keep` |
| U21 | No policy expires them | Held | `open/policy-expires-a-name-saved-once` |
| U23 | A snapshot is of one moment | By tests | `TestF333_ABtrfsSnapshotIsOfOneMomentOrNamesItsBusyFiles`. It now names busy files with exit 7. LVM was not checked. |
| U24 | It has the live path | Held | `snapshot-has-own-name`, `release-0-5/case-closes-over-snapshots` |
| U25 | What it lacks is named | In part | `open/subvolume-is-saved-as-empty`, `TestF334_ATmpfsThatASnapshotLacksIsNamed`. LVM was not checked. |
| U26 | It is removed after a kill | By tests | `TestR28_Snapshots`. LVM was not checked. |
| U27 | All is read within 30 backups | By tests | `TestR28_APlanEqualsTheDiskAndFindsAHiddenWriteInThirtyNights`, `TestR28_AnEditThatLeavesNoTraceIsSavedWithin30Nights` |
| U28 | A torn image is refused | By tests | `TestR17_ADiskThatCannotBeReadWholeCommitsNothing`, `TestI6_AWriteThatADevicesCountersMissFailsAnImageAndAStream` |
| U29 | Bitmaps | Held | `image-differs`, `open/qemu-recipe-saves-a-disk-no-longer-in-use` |
| U30 | Suspect images | Held | Copies of `open/recover-hides-a-suspect-image` and `open/parked-night-leaves-wrong-images-unflagged` with `--trust-bitmap` |
| U31 | The QEMU recipe | In part | `open/qemu-recipe-loses-data-that-is-zeroed-meanwhile`. It was not killed at each step. |
| U32 | A restore to a disk | By tests | `TestAnImageIsRestoredToADiskWithItsZeros` |
| U33 | All metadata | Held | Step `metadata`, `open/preallocated-file-loses-its-hard-link`, `release-0-5/swap-file-gets-holes` |
| U34 | Exit 0 is synced | In part | Step `metadata` and `libraries/restore-to-fuse-is-never-synced` see the calls. A power cut rests on `TestRestoredFilesAreOnTheDisk`. |
| U35 | No wrong bytes | Held | `wrong-bytes`, step `damage` |
| U36, U37, U38 | Refused metadata, and owners | By tests | `TestARestoreNamesTheFlagsAndACLsThatItCannotPutBack`, `TestARefusedACLOpensAFileToNobody`, `TestOwnersGoByNameUnlessTheirOwnAccountsComeBack` |
| U39 | Nothing is replaced unasked | Held | `client/restore-replaces-without-overwrite` |
| U40, U41, U42, U50 | Full disks, stops and resumes | By tests | `TestADiskThatFillsAtAnyPointLeavesEachEntryOldOrNewAndResumes`, `TestARestoreKilledDuringItsRenamesIsFinishedByTheSameCall`, `TestAStoppedOverwriteKeepsWhatProgramsWroteMeanwhile` |
| U43, U44 | No restore outlasts an erasure | Held | `erased-data-placed`, `erased-data-streamed` |
| U45 | Tar | Held | Step `broken_archives`, `client/tar-lacks-mount-points` |
| U46 | `--at` and prefixes | Held | `limits/day-cut-short-by-summer-time`, `limits/prefix-with-source-erases-another` |
| U47 | `ls`, `find` and `diff` | Held | Step `metadata`, `limits/find-skips-redacted-backup`, `release-0-7/find-misses-in-silence` |
| U48 | Rollbacks | Held | `wrong-bytes` on the restores of the client `roller` |
| U49, U51, U52 | What a rollback spares | Held | `client/delete-outside-absolute-path`, `client/delete-removes-what-was-left-out`, `client/overwrite-replaces-linked-parent` |
| U53 | Another volume | Held | `release-0-5/rollback-empties-hidden-folder` |
| U54, U55, U56 | Refusals and dry runs | By tests | `TestADestinationThatDoesNotFitTheTopIsRefused`, `TestADryRunForeseesWhatCannotBeChanged`, `TestNeitherDeleteNorOverwriteRemovesAnythingAtOrNearAMount` |
| U57, U58 | Mounts and NBD | Held | `wrong-bytes`, `erased-data-read-by-mount`, `erased-data-read-by-nbd` |
| U59, U60, U61 | Their outages, access and audit | By tests | `TestReadsFailInAnOutageAndWorkAgainAfterIt`, `TestOnlyThoseWhoMayRestoreMayRead`, `TestTheLeaseIsTakenLateAndGivenBackWhenIdle` |
| U62 | Recoveries | In part | `client/recover-calls-empty-volume-back`, `open/recover-omits-a-source-that-is-only-parked`. The order rests on `TestAnOutageIsRehearsedAndRecoveredFrom`. |
| U63 | One folder and one job for each | Held | `client/recover-two-names-one-folder`, `release-0-7/recover-takes-the-quick-backup` |
| U64, U65 | Repeats | Held | `client/recover-forgets-while-in-use`, `open/repeated-recovery-replaces-files-in-use`. The three days were not waited out. |
| U66 | Rehearsals | Held | Step `damage`, `release-0-7/small-rehearsal-hides-a-failed-one` |
| U67, U68, U69 | PostgreSQL | Held, but for the known limits | Step `postgres` failed safely in two runs of three (Q4). `release-0-5/wal-from-a-clone`, `release-0-5/wal-gap-ends-recovery`, `open/recovery-drops-all-after-a-failover` |
| U70 | Parked segments | By tests | `TestQ4_ASiteThatGoesInTheMiddleOfItsParkedWALDoesNotEndIt` |
| U71, U73, U74 | S3's answers | Held | `s3-wrong-object`, `s3-wrong-listing`, `s3-not-linearizable` |
| U72 | Bad bodies | Held | `s3-bad-body-accepted`, `open/wrong-trailer-is-stored` |
| U75 | A delete ends downloads | By tests | `TestJ3_AStalledDownloadGetsOnlyWhatTheNetworkHeldAtItsErasure` |
| U76, U77 | Object Lock | Held | `lock-broken`, `open/s3-key-lifts-an-officers-hold` |
| U78 | Hidden versions | By tests | `TestR25_AnOverwrittenVersionNeverShowsAgain`, `TestF53_AMarkerOverALockedVersionIsRetainedWithIt` |
| U79 | No policy touches an object | Held | `open/policy-locks-objects-after-a-plain-backup` |
| U80, U81 | Keys and endpoints keep to their buckets | By tests | `TestR25_OnlyAnEndpointActsAndOnlyForItsKeysBuckets` |
| U82 | What is not served | Held | `open/unserved-call-erases-object`, `open/refusal-of-a-large-put-never-arrives`. An absent policy or lifecycle now gets 404. |
| U83 | The recipes | In part | `open/two-barman-clients-replace-a-segment`, `release-0-7/mc-mirror-preserve-copies-nothing`. The rest is `TestClientsRoundTripATreeByTheManual`. |
| U84, U85 | Schedules and retries | In part | `release-0-7/long-job-starves-the-others`. Summer time and the gaps rest on `TestAChangeOfSummerTimeNeitherSkipsNorRepeatsANight` and `TestAFailedRunIsTriedAgainUntilItSaves`. |
| U86 | The cluster sends no program | By tests | `TestTheClusterCannotNameAProgramOutsideTheFolderOfCommands` |
| U87 | A job saves no secret | Held | `open/job-saves-the-machines-key-through-a-link` |
| U88 | A job's changes | Held | `job-differs`, `change-accepted-while-cut` |
| U89 | Causes | In part | `release-0-7/killed-run-leaves-no-trace`. The rest is `TestEachFailureShowsUnderItsOwnCause`. |
| U90 | Errors have kinds | By tests | `TestF252_EveryExportedCallGivesItsErrorAKind`. Step `go_package` shares one client, without faults. |
| U91 | `OpenFS` | By tests | `TestNothingIsReadOnceAnErasureIsAcknowledged` |
| U92 | The cache | In part | Step `changes` damages it, and step `cases` searches it for names and data. It was not searched for keys. |

## New in 0.8.0

"Earlier" is a tester's trial on an earlier commit, of [the commit path and archives](checks-of-the-new-commit-path.md) or of [upkeep and rotation](checks-of-differences-and-rotation.md). Those were not repeated.

| ID | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| N1 | A job is compared only with itself, and no job's backups expire another's | Held | `wrong-alarm`, the scripts of K20 and K24, `release-0-7/timed-names-are-never-thinned`, `TestR30_JobsAreKeptApartInDrawnHistories` |
| N2 | No command chooses between jobs in silence | Held | `Z7-wrong-job`, `Z7-chose-in-silence`, `release-0-7/latest-of-two-jobs`. Known issues has two cases in which `last-normal` refuses needlessly. |
| N3 | A backup that may be bad is `doubtful`, and is not `last-normal` unasked | Held | `release-0-7/wiped-disk-is-last-normal` |
| N4 | The report judges each job by what was saved in the window, and what it cannot ask is "not known" | In part | `release-0-7/report-hides-a-failing-dump`, `release-0-7/job-without-an-agent-is-never-missed`. The morning and outages rest on `TestM6_TheNightsVerdictOutlastsTheMorning` and `TestM7_NoSourceIsGreenWhileItsJobsCannotBeListed`. |
| N5 | One site takes `job run`, and a rebuilt machine carries out no old request | Held, but for the known limits | `job-not-run`, `refused-by-lone-site`, `release-0-7/old-job-run-backs-up-a-rebuilt-machine`. Z8 is the limit. |
| N6 | Central jobs park by default, and follow `every` and `days` | By tests | `TestAJobThatDoesNotMentionParkingRidesOutALostSite`, `TestAJobRunsEveryFewHoursOrOnItsDays` |
| N7 | A dump is read steadily, and the MariaDB recipe saves no failed one | In part | `release-0-7/slow-backup-starves-a-mysql-dump`. The recipe rests on `TestZ16_TheMariaDBRecipeSavesOnlyWholeDumps`. |
| N8 | With the tiebreaker, a cut cannot leave two clusters | In part | By hand, the second of two replacements was refused. A race rests on `TestF24_InACutOnlyOneSiteCanReplaceTheOther`, `TestF268_InACrosswiseCutOnlyOneCellZeroIsReplaced`. It was not tried on a network share. |
| N9 | Only a replacement needs it, and doing without is audited | Held | By hand, `TestR8_OnlyAReplacementNeedsTheTiebreakerAndDoingWithoutIsAudited` |
| N10 | Nothing removes a backup that an archive has, until it is retired | Held | `archive-hold-broken`, `case-closed-over-archive`, `retired-archive-holds` |
| N11 | An archive has nothing that was removed, restores with its key alone, and gives no wrong byte | In part | `erased-data-archived`, `archive-lacks-backup`. Damage and a lost cluster rest on `TestR31_DamageIsNamedAndSparesTheOtherBackups` and `TestR31_AnArchiveOutlivesItsCluster`. |
| N12 | An import shortens no lock, adds nothing twice or that was erased, and costs no backup | Held | `imported-twice`, `erased-data-imported`, earlier trials, `TestR31_NoImportTakesAnythingFromTheClustersOwnBackups` |
| N13 | `--without-cases` leaves a case's files out | Held | By hand, once. `TestR31_ARestoreCanLeaveACasesFilesOut` |
| N14 | A laptop works through a proxy, and shows no password | In part | Earlier trials, in which a stalling proxy held restores for up to 100 s. `TestALaptopBacksUpAndRestoresThroughAProxy` |
| N15 | It works through a few addresses, and waits five minutes for its network | By tests | `TestALaptopThatReachesAFewNodesWaitsLittleForTheOthers`, `TestALaptopGoesOnAfterTwoMinutesBetweenNetworks` |
| N16 | The Windows client saves, restores and runs as a service | In part | Only under Wine: `release-0-7/windows-restore-fails`, `TestAMachineRunsACentralJobAsAService` |
| N17 | Shadow copies, the change journal, streams, junctions and descriptors | Not checked | They have never run on Windows. |
| N18 | A starved or freezing node stalls a backup for 2 s at most | Broken | `stall-on-slow-node` once in three runs, with 2.7 s, and twice in a developer's run. N78 and N78a are open. No backup failed. |
| N19 | So does a slow disk or link, and backups leave an entry node that is far behind | In part | Step `failover`, `release-0-5/one-broken-link-stalls-backups`, `TestV10_BackupsLeaveAStarvedEntryNodeThatPassesItsProbes`. The record slows no disk. |
| N20 | One source's crowd does not slow the others | Broken | N31 is open, and `release-0-5/greedy-source-slows-all` fails even alone. |
| N21 | Trees of any size commit in groups, and refsets are differences, with nothing lost | Held | `wrong-bytes` and `space-not-freed`, with large trees, parking and several catalog cells |
| N22 | An index owner fetches only what it missed, and a start reads no entry | By tests | `TestAnOwnerFetchesOnlyWhatItMissed`, `TestAStartReadsNoEntry` |
| N23 | The index and its journal keep no erased chunk's name past the deadline | In part | [By hand](record-of-0.8.0.md#an-erased-chunks-name), no entry and no journal had one. The enciphered bytes can stay in Pebble's tables, as the format's page says. |
| N24 | Saved marks and cursors are only caches | Held | `wrong-bytes` after lost leaders and disks, earlier drawn histories, `TestR9_NoDamagedFileOfMarksIsUsed` |
| N25 | The daily check reaches each old backup, and a refill begins with critical sources | By tests | `TestEachDayTakesTheNewBackupsOnceAndEachOldOneHasItsTurn`, `TestARefillCopiesCriticalThenNewestThenLockedBackups` |
| N26 | After `secret rotate`, nothing that an older file makes is accepted | In part | `revoked-accepted` in the record's run with `--rotate`, and a trial by hand. Nodes' certificates, tokens and S3 keys rest on `TestR32_AllThatAThiefHasMadeEndsAndAllThatIsEnrolledGoesOn`. |
| N27 | A fault during a rotation loses no backup and no enrolled credential | Held | `rotation-failed`, `saved-backup-missing`, earlier trials, `TestR32_TwoRotationsInANightWithAFaultAtEachStep` |
| N28 | Once it is complete, the old secret opens no key | By tests | `TestR32_ABackupThatIsHeldBackIsWrappedAnew`, `TestR32_CasesAndHoldsAreSealedAnew` |
| N29 | S3 keys end with the administrator who issued them | By tests | `TestZ17_S3KeysEndWithTheCredentialThatIssuedThem`. A revocation at one site alone is a known issue. |
| N30 | One source cannot lock away the last of the space | In part | `TestY3_OneMachineCannotLockAwayTheLastOfTheSpace`. Y3 is open for an empty cluster and for buckets. |
