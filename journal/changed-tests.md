# Tests that the fixes changed

Every test, checker and rig of 45713c4 or e88158f that has changed since was read by someone who did not write the change. No test was deleted,
but for those of known bugs that became ordinary ones. Changes that only add cases or follow a new signature are left out.

## Made strict again

| Test or checker | What had loosened | Now |
| --- | --- | --- |
| `TestR16_ATwinOnOldDisksConfirmsNoCommitThatItIsStillFetching` | It waited for a listing that the home now withholds. Rewritten, it passed one time in three with its fix removed. | Both sites lose power at the end. Without the fix it failed 16 times of 16. |
| The twin's rig, `states` | A withheld commit counted as absent. | It is told apart. |
| The history check, `missing` and `offeredAlone` | Any loss of a log, at any time, excused a commit that vanished. | Only a loss during the backup's life does. |
| The history check, `mayBeOneSided` | Any earlier loss at the twin excused `unconfirmed` there. | Likewise. |
| The simulation's watcher, `checkKept` | After old disks, it never again looked at an erased parent's chunks. | It skips only uploads that began while the site was behind. |
| `TestRevocationCoversRenewalsAndTokensUntilTheyHaveExpired` | Once names were kept, nothing in its package failed if revocations lapsed at once. | It also revokes by serial, and demands that each keeps its room to the last day. Early lapsing now fails it. |
| `TestPromisesHoldUnderTheWiderFaults` | It dealt every kind, and then only seven: `alone`, `keys`, `unmounted`, `reshape`, `regrow` and `replace` had left it. | Those are dealt again. Their earlier seeds were run once more, and pass. |
| `TestR20_ACellsStrayHoldDoesNotPassForOneThatIsAcknowledged` | It drops the call that [L30](bugs/L30-lost-map-change-returns.md) added, so that the numbers still collide. It fails without P18's fix, but no longer tried the faults as they were. | It runs both ways. With no call dropped the repeat is rightly told that the hold stands, and the erasure must be refused for it. |
| The history check, `returnsAfter` and `beganAfterRemoval` | A twin could omit a backup, and a running restore exit 4, before the home had settled the removal. | Neither passes, but for a redaction's original in a listing. The twin may list the backup as `unconfirmed` until the erasure is acknowledged. |
| The history check, `leaving` | After an expiry, or an erasure of unknown outcome, the twin could omit a backup and later list it as `unconfirmed` again. | Only a twin that has lost its log or is alone may. Two new scripts must fail. |

## As strict, with another expectation

| Test or checker | Change | Why it stands |
| --- | --- | --- |
| `TestR5_TheLeaderRollsACommitForwardAfterAHeal`, and the history check's phases | The twin, not the home, lists a commit in doubt. | The old listing could show a backup that was never saved. Three excuses left the check, and the scripts that they allowed must now fail. |
| Two tests of a small backup that outlasts a case | It fails, where it read again. | Its source may be a snapshot. Both also demand that nothing was saved. |
| `TestR8_AHistoryIsGivenUpOnlyIfItCanNeverHaveALeader` | Voters that all went back keep the history. | `TestR16_VotersOnOldDisksCopyACurrentLearner` shows that the cell comes back. |
| `TestR16_ASiteThatIsRolledBackOrEmptiedCatchesUpFromItsTwin` | A row may say `copying`. | Only for the backups that the site missed, which must still restore there. |
| `TestR17_AShrunkBackup...` | Two more backups are kept. | The list is still exact. |
| `TestR17_ABackupHasShrunkUnderHalfTheLastThatHadNot` | The countdown runs as well as the date. | The limit is still tried to the millisecond. |
| `TestDeleteEndsEqualToTheBackup...` | An empty `lost+found` below a volume's top is deleted. | It is no volume's own, and another test spares the one that is. |
| `TestPatternFilesAsEditorsSaveThem` | UTF-16 without a mark is refused. | Guessing misread other files. The refusal is demanded. |
| `TestOneFindIsOneEntryInTheTrail` | Reads are in the trail too. | The counts are exact, before and after. |
| `TestRevocationCoversRenewalsAndTokensUntilTheyHaveExpired` | A revoked name stays until its room is needed. | Dropping it was [a bug](bugs/A21-revocation-misses-secrets-credential.md). The room must still come free. |
| `TestR17_StampsProveNothing...` | On FAT, `--ignore-inode` proves nothing. | It demands more reading. That [costs](bugs/C13-no-change-time.md) the one way to spare it on exFAT. |
| The script `delete-removes-excluded-in-replaced-folder` | The dry run may exit 1. | The manual promises that, and the script took it for "could not tell". The dry run must now also name the file and exit as the real one does. Both versions fail on 0.4.0. |
| The script `scopes.py links` | A rollback exits 1 where a link leads to a named path. | That is the fix of [C8](bugs/C8-link-replaced-by-folder.md). Just those links must be named, and still nothing may change. Both versions fail for 15 of the same 40 seeds on 0.4.0. |
| The known bugs L11 and X4 | Each has a harder scenario. | The earlier one now passes as an ordinary test. |
| `TestR20_ARepeatSaysThatThereIsNoHoldOrQuota...` | The repeated release exits 5, not 6. | That request changes nothing. Exits 0 and 4 still fail. |
| The history check's restores at a site alone | One may be unavailable if that site does not list the backup as committed. | The listing is itself judged, and the home now withholds a commit in doubt. |
| Tests that open cases | They give `--allow-absent`. | They reach the same refusals as before. |
| The alerts' test of a healthy node | It has six nodes. | One alone is now rightly critical. |
| The history check's model, for a refused removal | The step that it may take is no longer forced. | The model was wrong: it took that step whenever it could, and so rejected a true record. The step is still confined to the request. Three new scripts must fail: with a lock, with a hold, and with the backup omitted again afterwards. |
| `TestR15_ARepeatedErasureThatTookEffect...` | In doubt, the twin lists the backup as `unconfirmed`, where it omitted it. | Omitting it was L32. Both sites must still end without it. |
| The history check, `undoneBy` | More listings let a lost log take back a removal in doubt. | The step still needs a loss at the twin, and never takes back a removal that is settled. |
| `TestR20_AHoldThatHasNotReachedACell...` | The trail has a refusal beside the hold. | Refused holds on sources are now recorded. It demands exactly one of each. |
| `TestR20_ACellsStrayHoldDoesNotPass...`, where the numbers collide | The repeat is told that the hold stands, and the stray hold stands beside it. An empty reply takes the place of a lost call, which the site would now wait out. | Both sites must list the acknowledged hold before the stray one is released, and the erasure must be refused for it. |
| `TestARestoreKilledDuringItsRenames...` | An entry that was removed from its place comes back, where the restore refused. | The result must be whole. A foreign file must still be refused. |
| The known bug L2 | Two tests apply the plan day by day. | They demand the very locks that the preview lists, where it compared two counts. The first has its backups and its rules. |
| The known bugs A15, A17, A24, C41, C43, D2, D42, L5, L30, L32, L33, L34, T3 and T13 | They are ordinary tests. | Each demands at least what it expected. L30's loses the new calls for a minute, since the site waits for them. C43's clears the digests of 120 mounts, where it cut the record of 20. |
| The known bugs A25, L5 and L36 | Each has a harder scenario. | The earlier one is an ordinary test. In L36's the closing now waits for the backup. |
| `TestOneDeepPathInAManifest...`, `TestOneBackupOfManyRepeats...`, `TestACostlyPatternStopsWithItsCaller`, `TestAListingStopsOnceItsCallerHasGone` and `TestAStoppedRestoreLeavesAFileThatIsOpenForWriting` | Each has lost an early return or a skip, or gained a demand. | They are stricter. |
| `lostLog`, in the tests of the settings | Its reply has the two new fields. | The demands are the same. |

## As strict, with another workload or limit

| Test | Change | Why it stands |
| --- | --- | --- |
| `TestErasedChunksLeaveLivePacksWithNoOperator` | A `gc --wait` comes before the erasure. | The test was wrong: it measures free space, and the deadline promises only a wipe, which frees none. Its limit and its faults are the same. |
| `TestLaterBackupsConvergeOnOneCopy...` | The standby index is off. | With it the fault makes too few duplicates to converge. A new test has it on. |
| `TestAChunkThatTheTwinHasIsNotLostWithTheRestOfItsPack` | A chunk is really lost, where a flag was set. | No release sets that flag now. A whole-node test opens a store that has it. |
| `TestBackupsSideBySideCannotHideFromTheSumForLong` | Its commits come from the twin. | The home's log now refuses them, which a new test demands. |
| `TestWhatAnEndedBackupLeavesBehindIsSmallAndKnown` | A locked backup's tombstone may have 33 bytes, not 25. | It holds the lock that the removal was judged against. That is a cost of the [last guard](bugs/D1-last-guard-for-locks.md). |
| The planted bug `TwinLetsGo` | It also has the commit matched by number. | The product now refuses the first half. The bug must still be caught. |
| The simulation's watcher | It skips nodes that may have a history which the cell has left, and a redacted copy that waits for its key. | The first applies only to the new kinds of fault. The second is what it always did for commits. |
| `TestAResumeTrustsNothingThatWasInPlaceForAWhile` | Its edits are made in the hidden folder, not in place. | What was edited in place now stays there, which other tests demand. The edits and demands are the same. Without C40's fix it fails for each of the seven entries. |
| The script `erased-chunk-ids-stay-in-index` | `TestNoFileConfirmsAGuessAboutErasedData` replaces it. | The script's control needed the bug. The test searches for less of the ID, and sooner, in a smaller store. With IDs stored in the clear it fails, on the index and its standby. |
| The scripts `commit-settled-by-its-abort` and `failed-backup-returns-committed` | Two cases of `TestR5_AnInterruptedChangeEndsOneWayWhateverDisksReturn` replace them. | The scripts wait for a listing that is now withheld. The cases deal the same disks, and demand equal listings that never change. Both fail without the rules that let an abort stand against its commit. |
| Two tests of a small backup that outlasts a case | Its client is cut off during the closing, which would otherwise wait for it. | The demands are the same. Without L6's fix all five of their closings fail, and without the cut-off's token the same one as before. `TestAClosingWaitsForASmallBackupWhoseSourceIsSlow` has the client that is not cut off. |
| `TestR16_AHomeOnOldDisksConfirmsNoRepeatedCommit...` | It waits for the second site to be in touch. | That comes before any fault, and the demands are the same. But it passes with the home's fetch taken out, and did so in e88158f: it does not guard that fix, since the backfill is the quicker. `TestR16_AHomeOnOldDisksFetchesARepeatedCommitAheadOfItsBackfill` now stands beside it, and holds the backfill up. Without the fetch it failed 12 times of 12. |

## Less strict, as the cost of a fix

| Checker | Change | Why it stands |
| --- | --- | --- |
| The simulation's `untidy` | After old disks, key shards may stay if neither site's log has heard of their upload. | Destroying such shards was [D5](bugs/D5-old-data-destroys-keys.md). They open no backup. Any other leftover still fails, as does each in a run without old disks. |
| The history check's model | A removal that is refused in the end may show, as `unconfirmed`, at a twin that then loses its log. | The twin decides first, and no client had been told. It needs a loss during that very request, and no lock or hold. |
| The simulation's `checkKept` | Old disks may lack a chunk that they had reclaimed, until their site is whole. | Cleanup did not take it after the return, and the site must have it back before it says that it is whole. |
| The history check's model | A twin that is alone, or has lost its log, may list as `unconfirmed` a backup that it had omitted, until an erasure is acknowledged. | It keeps the row until it hears from the home, and a client that reaches the home may drop it first. The last listings must still agree, with nothing unconfirmed. |
| The known bug C41 | Its test needs FUSE, and is skipped without root. A second one, which reopens a held file, runs anywhere. | On a local disk a lease shows every file that is open for writing. |

## The last changes

| Test | Change | Verdict of another reader |
| --- | --- | --- |
| The `TestR19_` tests that look for a pack's holders | They wait a simulated second before they read a follower's state. | As strict. It comes before any fault. |
| `TestEveryPromiseHoldsInAShortHistoryOfFaults` | See [its limit](wider-simulation.md#the-short-historys-limit). | The first replacement was less strict. CI now keeps the old limit, with the test run by itself. |
| `withForged` and `strayMap` | They take parameters. | As strict. |
| The simulation's `untidy` | A shard may also stay if only a lost log opened its secret's group. | Accepted, by reading. It has no test of its own, and also counts an opening that the old disk kept. |
| The history check's rule for a row that returns | It was made stricter after L32's fix. | It was not strict enough, in three ways. A row may now return only after a loss that had not ended when it was last omitted or, if it is given alone, when it was last omitted by a twin in touch. It may not outlast a `gc` that began after any listing omitted it. `TestARowReturnsOrStaysAtTheTwinOnlyForAReason` has 18 scripts that the earlier rule passed. With no `gc` in a record, only the run's last demand bounds such a row, since no verdict depends on time. A second reader accepted it: it is stricter than its parent, and laxer than e88158f's only in passing the `unconfirmed` row that L32 requires. |
| `TestR17_AHangUpNeverCutsADumpShort` | It has more rows that must commit nothing. Those that had to be saved moved to a test of `nohup`, or to C48's known bug. | As strict about cut-off dumps, and **weaker about whole ones**: all five old rows now exit 1, which is what is open of C48. One was saved before any of these fixes. |
| The tests that look for a key's holders, in `slots_test.go` | The node that they read first applies all that its cell has logged. It could lack the backup that had just been acknowledged, and the test then panicked: 4 of 60 runs. Faults and demands are the same. | As strict. |
| The tests of installed clusters in `e2e/` | Their ports stay reserved until they end. Two could get the same ones. | As strict. |
| `TestR14_ACheckOfTheDataReadsEveryShardOfAKey` | Each holder's file must have the backup's ID, where any byte that is not zero would do. A second test shares those steps. | As strict. Both fail with the scrub turned off. |
| `TestR17_FilesOnAShareAreDoubted...` | A folder that turns from a share into another volume is now read again, so the steps are in another order. | As strict, with two more demands. |
| `TestR17_LossesAreNamedAndMarked` | It asserted C90. Its deleted file now leaves the listing. | As strict. The old input has a test of its own. |
| `mountExFAT` | It reads a copy of the device (T31). | At least as strict. |
| The known bugs L47, L48, D59 and S38 | They became ordinary tests. A new one shows what is left of S38. | Stricter, and for S38 as strict. That commit overwrote the file of D48's test, which the reader noticed. It is back, in `longer_log_test.go`. |
| The known bug D62 | It became `abandoned_test.go`. | Stricter: it demands the refusal and its reason. |
| `TestStatusNamesWhatIsWrong` | One full cell of two no longer stops backups (T26). The old demands now apply with both full. | As strict. |
| `TestR15_NoRestoreSucceedsAfterAnErasure` | It stops the restore before it kills it. It failed once with nothing to reuse: a file has a size as soon as a write begins, and a kill cuts that write short. A script that kills at once showed that 2 times in 25, and never after a stop. | The same demands, but it no longer tears a write. `TestR15_AResumeFetchesAChunkWhoseWriteWasCutShort` was added for that, as the reader asked. |
| `TestAFullClusterTakesBackupsOnceACellIsAdded` | Its first steps moved to `fillAndAddCell`, which a second test shares. | As strict. The sizes, seeds, waits and demands are the same. |
| `badSector`, in the tests of shards | Its place is atomic, and it also spoils a file that is opened for writing. | As strict. `TestGoodReadsBesideABadSectorDoNotPutOffItsRot` has the same fault, times and demands. |
| `seekingCell`, in the tests of shards | It waits for reads of parity that outlast the test, which made it panic once. | As strict. |
| `TestR17_AFolderWithoutItsKeyIsNamedAndSpared` | It gains two links, which its backup with exclusions leaves out (C96). | As strict. The new part does not check that the link is named. |
| The known bug S46 | It became an ordinary test, which polled for up to 61 s. | The reader found that a little looser. It now looks once after a minute, as before. |
| The tests of the largest map, and the known bug L59 | The limit rose, and they demand room for two maps. | Stricter. |
| `TestDeleteSparesATopThatAMountHidFromTheBackup`, `TestDeleteWorksInAVolumeThatHeldOnlyVolumes` | They expect C106's error. | The first is stricter. The second took any error, and now names it. |
| The known bugs D71 and L61 | They became `outcounted_test.go`. | At least as strict: no exit but 5 will do. |

The changes to the recorded check have [a review of their own](recorded-check.md#a-second-authors-review).

## Client tests that changed since 0.5.0

These verdicts are by a reader who wrote none of the changes. They come from reading, and from trials of the real program.

| Test | Change | Verdict |
| --- | --- | --- |
| The tests of hang-ups, lost terminals and C67 | Their piped jobs are now refused, and are tested as such. | As strict for a pipe without `--trust-pipe`. **Weaker** for one row that left, `dump \| timeout 1h lockvault backup -- cat`: a hang-up that misses the backup is no longer noticed. [N2](bugs/N2-failed-pipe-is-committed.md) names that cost. The row has since come back: a command that reads a pipe for which nobody vouches is refused. |
| `TestAJobUnderNohupOutlivesHangUps`, and the hang-up in `TestABackupFinishesWhateverHappensToItsOutput` | The first uses `setsid`, and the second expects exit 1. | The promise changed, to the safe side. No test now shows that a harmless logout spares a piped job. |
| `stray_test.go`, with C58 | The rewound stream is tested in the tests of streams. | As strict: the backup now waits for the `Read`, so the refusals that it tested cannot arise. |
| `TestAnInterruptedBackupAbortsAndIsNotSentAgain` | Its silent reader ends after a simulated minute. | The same demands. |
| C54's known test | A test on a FUSE share replaces it. | Narrower: it needs root and bindfs, and a local disk's times are still believed. |
| The tests of masks, hollow mounts, C99, C117, C122 and C123 | The tests of 0.5.0's backups moved to `legacy_test.go`. Two tests of the real program replace the rest. | Stricter for new backups, with real masks in six positions. **Weaker** for a volume of volumes in a backup of 0.5.0, which now needs `--path`. They missed [N12a](bugs/N12a-device-name-taken-for-a-volume.md) and [N12b](bugs/N12b-blank-disk-could-not-resume.md). |
| The tests of which mounts are marked | Every mount is marked. | As strict. The sets are exact. |
| `undo_test.go`, with C41 | A stopped restore leaves what it has placed, so the tests of taking back went. | As strict about writes, and C41's two tests now demand them. A late rename has nine new cases. |
| `TestADiskThatFillsAtAnyPoint...`, `TestWithoutOverwriteNothingIsReplaced` | Part of the backup may be in place after the failure. | **Weaker,** as the promise is: each entry is old or new, where all were old. The user's file is still demanded. |
| `TestAResumeTrustsNothingInTheHiddenFolder` | It moves the placed folder back by hand. | As strict. |
| C73's known test, and a case of `TestAResumeLocksTheFolders...` | A read-only `DEST` with `--path` is refused. | The refusal closes the way in, and is demanded with nothing changed. |
| C81, and the tests of refused attributes, owners and parted links | They expect exit 1. | Stricter. Three accept a failure only if attributes were counted as refused. |
| `TestAWriteThatFailsUnderAnOverlay...` | It also runs on the bare disk, and names the error. | Stricter. |
| `TestARecoveryTouchesOnlyWhatIsNotBack` | One repeat is refused, and needs `--restart`. | Stricter: the new file must stay. |
| `TestPostgreSQLIsRecoveredToAMomentByTheManual` | Its steps became a rig for three tests. | As strict. The counts of rows are the same. |

## Changes since 0.5.0, outside the client

A reader who wrote none of them compared each with dc4a8c6f. Renames and new cases are left out.

| Test | Change | Verdict |
| --- | --- | --- |
| The simulation's rig, `awaitSpare` | It destroys a third node of a cell only once one of the first two is dismissed. | As strict. Three lost nodes are beyond the promise, and a cluster that dismisses none fails the seed. |
| The simulation's watcher, `arrived` | It does not demand a resent copy's pack before that has arrived. | Narrowly less strict, and right. It needs old disks, an undecided redaction and a new round. A pack that has arrived stays demanded, and so does all of a listed copy. It has no test of its own. |
| Commits and saves that are made by hand | They carry a ticket. | As strict. None passes for the lack of one. The four that take any error were run with their errors printed: each is refused for its tree or its size. The mutated requests get a ticket before they are changed. |
| Requests with no ticket, with unknown fields or with no pages, and the handshakes of earlier releases | They are refused, where they were served or trimmed. | As strict, with another expectation. |
| The known bugs A4, A25, A38, D74, L5, T40 and T43 | They are ordinary tests. | As strict, but for A25: its test now demands that a replaced site ends the credential, which is the new rule. D74's cuts the power sooner, and is stricter. |
| `recovery_kept_test.go` and `marks/tokens_test.go` | They went with the copies in the state folder. | Their refusals are demanded on whole images, which is harder. That a good recovery credential outlasts a restart is no longer promised. |
| `TestR13_AKeyThatIsHeldBackMovesOffNodesThatLeave` | The stopped nodes leave, where they had to stay. | Stricter: the backup must be reinstated without them. |
| The tests of hang-ups and terminals | Those that needed the search for writers are gone. | **Less strict, as a cost of N2.** A bare pipe is refused, which is demanded. But the row `dump \| timeout 1h lockvault backup -- cat` went too, and such a dump could be saved cut off. The row has since come back: a command that reads a pipe for which nobody vouches is refused. |
| `TestANodeWritesNothingToFoldersThatAreInUse` | It no longer tries a folder that a running node of 0.4.0 holds. | **Less strict.** The check is gone, so such a start writes its stamp before the store's own lock stops it. The upgrade stops every node first. |
| The mark's checksums | None is demanded at version 2's offset. | As strict for every release: 0.4.0 reads version 1, and 0.5.0 looks at the first checksum of a version that it does not know. |
| The recipe's test, the repeated recovery, the dashboard's pages and the search past a lost key | They follow new behaviour. | As strict or stricter. |

## Changes with the keyed records and the speed work

A reader who wrote none of them compared each with its parent. New cases and new signatures are left out.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestASourceAtItsQuotaCostsTheSameWithAnyNumberOfBackups` | It compares 300 backups with 3,072, after 20 against 1,524 had failed. | Honest. A round reads 46 rows if the oldest backup was charged exactly, and 54 if roughly, at each of seven sizes from 20 to 12,000. The first pair compared one kind with the other. It does not cover the commit that first passes the bound, which measures the rough ones: 119 rows among 300, 983 among 3,072 and 1,568 among 12,000. `maxRoughBackups` bounds that. |
| The tests that set a quota to change the map | They set a policy, or both. | As strict. No other test still counts on a quota to change the map. |
| The tests of revocations, and the late copies in `late_test.go` and `late_issue_test.go` | They hold the calls of the records, where they held those of the map. Four revoke at a node of cell 0, which alone takes that call. | As strict. `TestR18_ALateCopyOfAnIssueEscapesNoRevocation` now repeats a real request, where it had a stub. |
| The first test of the quotas' conversion | | It missed a cancelled conversion, which lost every stored quota. That has its own test now. |
| `TestCleanupEndsThoughAFollowerIsCutFromItsLeader` and `loseTheCellMidway` | They also lose the pair's calls. | As strict. A detour would otherwise have taken their fault away. |
| The test of a refill over a thin link | It excused one backup in ten. | Loosened. The strict demand is back, as [N29a](bugs/N29a-refill-slows-small-backups.md). |
| The tests of the reserve for backups | Smaller packs, a lower bound, and a weaker last check. | Loosened, and [made strict again](room-for-repair.md#a-second-reading-of-the-tests). The smaller packs hid [N28a](bugs/N28a-scarce-room-misspent.md). |
| `TestRepairBesideALightLoadKeepsHalfOfItsSpeed` | It compares the share of time spent reading. | That showed only rests. It now compares the rate of reads too. |
| `mounts_test.go` and `mount_linux_test.go` | A mount has a root too. | Stricter. The old rows and demands stand, beside four new rows. |
| `slowResolver`, in `names_test.go` | It delays only east's names, and forgets earlier dials. | As strict: the old test asks only for east. |
| `TestSmallBackupsFillEveryCellThatTakesPacks` | It demands two cells, where it demanded all three. | Another expectation, which is the new rule. The own cell's share is still demanded, and a new test has every other cell take its turn. |
| `TestASpareOutlivesNoCollection` | It was replaced, and is back. | As strict. A second test has the nodes' spares, which outlive one collection and not two. |
| `TestLentBytesArriveAndAreFreeWhenTheCallReturns` | It no longer counts the request's fields. | As strict, since `LendField` copies them all by itself. |
| `TestNoReadThroughAMountOutlastsAnErasure` (new) | Its paused case left out `sendfile`. | That hid a gap: a paused or killed mount left up to 128 KiB of read-ahead in the kernel, which `sendfile` and a mapping returned after an erasure. Read-ahead is now off, and the test demands that. It took `sendfile` from 244 to 44 MB/s in one run. Pages that were given out already can still be had again, as [the limits](../docs/promises.md#known-limits) say. |
| The tests of series, lookalikes and `wal-fetch` | They gain cases. | Stricter. |

## The move to keyed records

A reader who wrote none of them compared each with its parent (8191097f, d02f5b10). The verdicts come from reading.

| Test | Verdict |
| --- | --- |
| The tests in which a policy takes the quota's place, or is added beside it | As strict: each still changes the map. In `TestR20_ACellsStrayHold...` that change now succeeds, where the quota's outcome was unknown. The demands on the holds are the same. |
| `TestR18_ALateCopyUndoesNoLaterChange`, `...AChangeThatWasLostWithItsDisksNeverActs`, `...ALateCopyOfAnIssueThatOvertakesARevocation...` | As strict. The first two still try the map through holds, and the third waits until its call has been held up. |
| `TestR18_AnUnknownOutcomeIsSettledOnceItsTicketHasPerished` | **It was narrower:** its quota had been its only change to the map. It now holds up a hold on a source as well. |
| `TestR16_AMergeKeepsWhatOnlyOneHistoryChanged`, the tests of roles and of stored releases | As strict, and for the stored releases stricter. |
| The unit tests of `quota` and `enrol` | As strict. Four now revoke at cell 0, where they used another cell. As before, all their nodes read one copy, so they do not test the spreading. |

## A second reading of the tests of repair and refill

ae22c02d made these tests strict again, and nobody had checked that edit. A reader who wrote neither it nor the product compared each test with its first version (492e86e9, 811ae553).
On 8291fbc0 each ran three times on four busy cores. The six plain tests passed every time, and N28a and N29a failed as expected every time.

**The edit loosens nothing.** Every demand of its parent stands, or gives way to a stricter one. It does not undo all that had been changed before it:

| Test | Verdict |
| --- | --- |
| `TestRepairLeavesRoomForBackups` | Stricter than its parent. It accepts a `status` that says that backups are refused, and then saves one. Since d2b31d4f these disks count as full from half, and not from two thirds as its comment says. So it does not show that a crowded cell becomes healthy again. |
| The four tests of the reserve | Their first workload, of about forty large packs, is not back. N28a keeps the one failure that it had shown. Only that expected failure now has unevenly filled disks, so the large packs should return when it is fixed. |
| `TestStatusWarnsWhileThereIsStillRoomToRepairAHost` | As strict. Its 70% now counts the logs, which is about 66% by the parent's measure, against that one's 65%. The first version asked for about 57%. |
| `TestRepairBesideALightLoadKeepsHalfOfItsSpeed` | As strict as the first version, as long as both repairs make as many reads. Needless reads beside a load would raise its rate, where they would have lengthened the first version's time. |
| The two tests of a refill | Stricter than any committed version: N29a demands the aim of the first backup too. Its demands on the bytes, the time and the restore are plain assertions, so the expected failure hides none of them. |

## Crowded disks

`TestShardsMoveToAddedNodesThroughPowerCutsAndErasures` failed in one run of six once `status` wanted 2 MiB free on a node and not 1.5, and later in one of two.
Three added nodes can take only half of each 4 MiB disk, which left about 2 MiB. So `status` was right that the largest pack might not fit.
Making relief keener changed nothing: 8 of 16 runs failed. The test's disks and backups are now a third larger, as that limit is. Its faults and assertions are the same.

## Changes with parking, images, S3 and wide packs

A reader who wrote none of them read the diff of every test that existed at 8291fbc0, up to 1e7872d4, and most later edits of newer tests. No test file was deleted.
The verdicts come from reading. New cases, new signatures and new rows of the role tables are left out.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestR22_AFullQuotaChangesNoVerdict` | Its quotas are ten times as large, after it failed by chance. | **Loosened.** The failure was real: a full source whose other bytes pass a sixteenth of its quota is told that it is full, and not that the name is taken. Nothing is lost, but the test now avoids that case. It has since come back as the expected failure N38. |
| `TestTheSameFormInAnotherPatientsFolderIsNoLookalike` | It waits until the two forms' change times differ. | **Loosened,** as a cost of the new rule. Two copies made in one tick are now lookalikes. That errs on the safe side. It hid [N50](bugs/N50-form-copied-in-one-tick.md). Since that fix the wait is gone, and the test is as it first was. |
| `TestASnapshotKeepsACaseOpenWhateverItsName` | Its decoy is ruled out, and the row with changes has moved to a new test that has no decoy. | Another expectation: a namesake now needs a ruling. The decoy must still survive. |
| The known bugs L5 and T41 | They are plain tests. L5's old backup now has the file's real times. | Stricter. |
| The test of immutable files | It demands the saved flags, where it demanded a warning. | Stricter. |
| `TestR22_APolicyWaitsForTheKeepOfARepeat` | The backup that expires is an ordinary one. | As strict. No policy may expire one that was saved once. |
| The two races in the index | They race real offers, and demand more of the lookups. | Stricter. The package's helper now waits for the records, and new tests cover a crash, a stop and a power cut before then. |
| S16, and the test of convergence | They use small backups, so that the fault still makes copies. | As strict. S16's large backup was dropped, so no test says how it fares. |
| The placement of small packs | Three tests replace two. | Another rule. The share of a catalog cell and the move from a fuller cell are still demanded. |
| `TestACellWithoutACatalogSeldomCallsItsTwin` | It counts one more kind of call. | Stricter. |
| `TestR19_RoundsOutliveTheirCollectorAndFindLostDisks` (new) | After it failed, it lifts `stopCopying` before its reads. | Sound. That fault also cut east's cells from each other, and west is halted first, so nothing can be copied. |
| Wide packs that do not fit | They are stored as 4+2, where they were refused. | Another rule. The old demand stands where not even 4+2 fits. |
| The upgrade host by host | The old release is the linked one. | As strict, and a second case is stricter. |
| The two tests of R14 with leaving nodes | Three nodes share a rack, which keeps packs at 4+2. | As strict. `TestR14_NoNodeLeavesACellWithWidePacks...` has since added the race in a wide cell. Both of its cases fail if the log accepts barred nodes. A third, with a late wide pack, passed even then, and was not kept. |
| `TestShardsMoveToAddedNodesThroughPowerCutsAndErasures` | Disks and backups are a third larger, after it failed. | Sound. The room that `status` asks for had grown by a third, so this is the first ratio again. |
| The tests of restarts, of thrift and of a sleeping client | They follow the new shutdown notes, keep the leader busy for longer, and let time pass. | As strict or stricter. |
| The simulation's model and watcher | A hold that exits 9 may act at any later time, but one site must have it on return. A parked backup's packs may reach the twin after its checkpoint. | Sound. Both apply only to the new answers, and all packs are still demanded once the twin lists the backup. |
| `TestR18_AChangeIsNotRefusedForItsOwnEffectThoughItsJudgeForgetsIt` | After it failed, it also accepts exit 9. | Sound. That is no refusal, a site was down, and both sites must then have the hold. |
| `TestMergeKnowsEveryFieldOfTheMap` | It counts a new field, whose rule has a test. | As strict. |
| The roles of `request.withdraw` | A source may call it too. | A wider right, which came with objects. It was not checked here that a source can withdraw only its own requests. |

## A hold whose judge forgets it

`TestR18_AChangeIsNotRefusedForItsOwnEffectThoughItsJudgeForgetsIt` failed once in a full run, and not in 120 runs alone. West took the hold while east was down, and said so with exit 9, which is newer than the test and is no refusal.
The test now accepts that answer if both sites then have the hold.

## An erasure at the moment that a cut ends

`TestR26_AHoldNeedsOneSite` wanted exit 3 from an erasure that began as the link came back. Once a hold took 1.25 s longer, one of its four cases got exit 5 in 20 of 24 runs.
Nodes took up to about 4 s to find the twin again, depending on when the cut ended, and a change gives up after 4 s. Exit 5 is a true answer, and nothing is erased.
The test was made to allow one such answer, which a second reader judged to be a loosening, and that was undone. A change now waits 5.5 s for a twin that is down.

## A cut that came too late

`TestR18_AQuotaThatTheTwinDecidedAndLostNeverActs` failed in about 2% of runs, always with the quota in force at the home before the decision's disks had returned. The client had been told that the outcome was unknown.
The home had presumably heard of the decision while the test read the twin's fence, before it cut the link. The test now reads that first, and loses other calls about records until the cut. Its assertions are the same.

A second reader found this **as strict**. The client was told "unknown", so a home that has heard of the decision may rightly enact it. The old test had failed to deal its fault, and the new one only loses more answers.
It passed 120 times of 120 on busy cores. One gap was left: an answer that came just before the cut could be passed on just after it. Such answers are now lost too.

The same reader found `downTwinPatience` **sound**. It changes the product, and `TestR26_AHoldNeedsOneSite` again demands exit 3 at the first try. A refusal is still logged, well before the request's own limit of 14 s.
It has a cost: with the link cut, `lock` took 10 s to exit 5 on the real programs.

## A hub for every two catalog cells

`TestAHubBoundsTheCallsForAPack` allowed 45 calls a pack at any size. It now allows 20 on one cell and 65 on eight, where there are 15 and 61. That is looser on eight cells:
it is the price of [four hubs](full-stand-in.md), each of which a pack calls.
**The bound on eight cells is 45 again,** since the hubs now make [fewer thin rounds](index-hubs.md#thin-rounds). The bound of 20 on one cell stays.

## Changes with approvals, jobs, split chunks and stints

A reader who wrote none of them read each removed or replaced line in the tests, the simulation, the recorded check and `.ci/run` since 6974e1e0.
The verdicts come from reading. New cases and new signatures are left out.

| Test or check | Change | Verdict |
| --- | --- | --- |
| `TestAHubBoundsTheCallsForAPack` | See above. | It was looser on eight cells, and **has been put back.** It is stricter on one. It still fails if each owner is called. |
| The known bugs N28a, N29a, N34a and N38 | They are plain tests. | Each demands at least what it expected. N34a's edit is the first row of its new test. |
| `TestGroupsFillTheCellsEvenly` | `TestCrowdsFillOneCellAtATimeAndAllEvenly` replaces it. | Another rule. It demands exactly equal shares, but only after whole stints, so a young store may be uneven. |
| `TestACellsUpkeepGivesWayToTheClientsOfOtherCells` | It no longer times a compaction. | The wait has moved to the node that runs the cleanup, where `TestGCCompactsNoCellDuringARush...` demands it. No test has a rush that this node does not see. |
| The tests of restarts | Each mount follows udev's copy of the superblock. | As strict. A new row leaves the copy out. |
| `TestMonitoring`, the history check and the recorded check | Their restore credentials are made before the first officer, with an approval, or by the development credential. | As strict. Otherwise the revocations that follow would not have been tried. |
| The recorded check's excuses for damaged parked backups and for a slow countdown | The first now covers only the named backup at its site, and the second has a bound on its sum. | Stricter. |
| The recorded check, before a site must do without two nodes | Rot must first be found and repaired. | Sound, since that was a third lost shard. Rot beside one dead node, which is promised, is not tried at a lone site. |
| The simulation's `checkParked` | A parked backup or a lone hold may be gone if its site has since lost its log. | Sound for backups, and needed only by the new kinds of fault. For a hold it accepts a loss at either site, which is more than the manual does. |
| The short recorded check in CI | It leaves out four more clients. | As strict. All four are new. |
| The simulation's new kinds with parking | Their cut lasts up to 12 s, and not 6. | Harder. The demands are the same. |
| The known bug N50 | It is a plain test. | Stricter. |

## Shuffled runs of the suite

The whole suite was started five times between 6974e1e0 and N50's fix, shuffled, on busy cores. No run passed whole.

| Failure | Runs | Cause |
| --- | --- | --- |
| `TestR16_ARunningSiteTakesUpTheEntriesOfItsTrail...` | 1 | A race in the product, [N57](bugs/N57-fork-passed-for-a-move.md). With the leader's job delayed by 0.3 s it still passed, and with 3 s it always failed. |
| `TestVersitygwsSuite` | 2 | The first fix of N51, which was mended. |
| `TestRoles` | 4 | Its table lacked the calls of jobs. |
| `TestErasureRequests` | 4 | N50, by reading: it writes two equal files in a row, and 15 of 1,000 such pairs shared a tick. It was not reproduced. |
| `TestR24_AParkedBackupBuildsOnTheLast...` | 4 and 5 | A refill's padded answers, which 8efa205b bounds. It then passed 38 times of 38. |

Runs 2 and 3 lost some packages when the build cache was pruned, run 4 was started twice in one folder, and run 5 was stopped early.

## A stray hold's repeat may succeed

`TestR20_ACellsStrayHoldDoesNotPassForOneThatIsAcknowledged` failed about once in 40 runs, because a repeated hold succeeded where it expected "already has a hold". The hold stood in all 526 runs that looked.
There were two causes. A node could still take a returned cell for down, so the product now asks again for a few seconds. And `status` can be healthy before the cells have settled their maps, when a repeat rightly finishes the hold.
A first change had the test wait for that, and a second reader found it weaker. A second accepted either answer, and after a success let the stray hold be gone. That was weaker too.

The test is now back as it was, and the product was changed: a repeat merges the cells' maps before it is judged. A third case loses every poll until the repeat, and fails without that change.

## N50 and N28b stay open

N50's fix was removed, so its known-bug test is back, and the blank form's test again waits for two change times. `TestErasureRequests` wrote equal bytes for two patients, and so met N50 now and then. Their bytes now differ.

The large-pack half of `TestTheOnlyCopyWithNoParityLeftComesBeforeTheRoomForBackups` became N28b's known-bug test. The second reader holds that this excuses the product, and that the assertion should come back. It has been put back.
That reader accepted 33f11ec8.

## Changes after 1c0bf4a8

Each change that removes or alters a line of a test, a checker or a rig was read by a model that did not write it. Those that only follow a new signature, or move a test, are left out.

| Test, checker or rig | Change | Verdict |
| --- | --- | --- |
| `TestKnownBug_N50_...` | Its set-up became a helper. | As strict. |
| `TestR29_NoOnePersonDestroysOrReadsEverything` | It also demands the note about a second person. | Stricter. |
| The recorded check's erasures | They meet the default daily limit, and get approvals. | Stricter. |
| Its proof of a site alone | It also runs once with rot unread, where each rotten node stands for a dead one. | Stricter. The old proof still follows. |
| Its parked backups' dates | One may change at the commit, if it was ahead and no longer is. | It allows more, but only what the manual states. |
| Its restores | Damage passes for a backup that is still parked at a site which has lost over two disks of a cell. | It allows more, but only what exit 9 leaves open. |
| Its stalls | Work at a lower priority counts as idle. | Stricter: fewer stalls are put down to busy cores. |
| The simulation's lone holds (963509ea) | Only a loss at the site that took the hold excuses it. | Stricter. It found N77. |
| Its damaged parked backups (1f27706d) | An officer erases them. The excuse counts lost disks, where it asked for a lost log. | Stricter in failing damage that has no cause. It was looser in adding up the disks of separate faults. Since c80c09e6 it counts only those lost since health and before the commit, which is stricter than at first. |
| Its cells that are short of nodes (291bfe85) | If a fourth node restarts while three are off, one comes back. | It stands. No promise covers four, and with three the demand is as before. |
| Its order of calls (760c1fa3) | Where stalls are judged, each node begins with the same member. | It stands. `Peers.Cell` does so, and the limit is unchanged. |
| The recorded check's recovery credentials (e02bb8dd) | An officer approves them. | As strict. Exit 8 must name a request, and the approved repeat may not exit 8. It lost the demand that a site alone issues one, and 800581b7 put that back. |
| `TestR20_ACellsStrayHoldDoesNotPassForOneThatIsAcknowledged` | The repeat must be refused again, and the stray hold must stay. It has a third case. | Stricter. |
| `TestR24_ADamagedParkedBackupHasAWayOut`, and the benchmarks of S3 | They gain a case, and a check of each listed key. | Stricter. |
| The tests of the PostgreSQL recipes over S3 and on a mount | They add a second recovery, and a check of the real WAL. | Stricter: the recovery with a site down remains. Their author is this reader. |
| The simulation's pings (9e2fe553) | Where stalls are judged, a call gives up on a paused node after the product's usual patience. | It stands, and the limit is unchanged. The rig does not model the longer patience that a slow node earns, so only the recorded check can see those stalls. |
| The recorded check's empty backup (800581b7) | It may exit 6, though not under mild faults. | It stands. A refusal can be lost like any reply, and the backup still may never be listed. |
| Its `case redact` | It may exit 6 if it meets the daily limit midway. | It stands: the manual gives 6 once some backups may have been redacted. |
| Its lone holds (707c8658) | They are released early if one keeps a damaged parked backup. | It stands. The cluster cannot become healthy otherwise. |
| `TestAHubBoundsTheCallsForAPack` | The bound is 45 calls again, and not 65. | Stricter. |
| The split of `tests/shapes` | Tests and helpers moved. | As strict. The removed and added lines match, but for names of packages and receivers. |
| `TestN63_AJobThatSavesDoesNotHideOneThatFails` | Its machines now have jobs and a last contact. | As strict. |
| `BenchmarkLargeObjects` and `BenchmarkNightlyDumps` | The first reads a download in 1 MiB blocks, and not 8 KiB. The second spreads its edits over the whole dump, and has more cases. | No check is lost, but their figures do not compare with earlier ones. |
| `BenchmarkIdleFleet` | A call that the end of the run cancels is no failure. | As strict. |

## Changes for 0.7.0

A tester (a model) who did not write these read them.

| Test or judge | Change | Verdict |
| --- | --- | --- |
| `TestR8_ABackupWhoseKeyWasRepairedOntoTheWrongDisks...` | It runs at format level 2. | The old one is wrong at level 3, where F160 opens that key. It is narrower: it no longer shows `copying` for a dead key at level 3. |
| `TestR16_ATwinOnOldDisks...StillFetching` | It sees the logged commit in the replicas. | As strict. |
| `TestJ1_ARulingWithoutAnID...` | Its backups are made in another way. | As strict. |
| `node/hung_test.go` | It demands that no file is added, where it counted one. | As strict. |
| `TestMergeKnowsEveryFieldOfTheMap` | It counts two more fields, each with a rule and a test. | As strict. |
| `judge/linear.py`, `not-expired` and `lone_site_approves_recovery` | See [the leads](leads/tests.md). | Stricter. |
| The recorded check's frozen endpoints | A request that began before a long freeze ended may be told that its upload was silent. | A new excuse for a new fault, tied to one message. |
| Its parked listings | Rows of sources that judge themselves are no phantoms, as in other listings. | Slightly laxer, and accepted. None of those sources parked before. |
| `TestR17_AnIncompleteBackupIsNotDisplacedByOneThatLacksMore` | It has one more backup. | Slightly weaker, and rightly: it demanded that what may be a file's last copy expires. |
| The admission table's row on emptiness | It is `yyy---` again. | Stricter. |
| The known bugs' tests of C55, C80, I4a, F60, F61, F116 and F122a | They became plain tests. | Stricter, or as strict. |
| `TestASlowHandlerMayTakeHours` | Only a handler that advances, queues or is marked as lengthy gets two hours. | Narrower, and rightly: it demanded F58. |
| `TestKnownBug_F24_...` | Its successor demands just one refusal of two. | Sound. It never heals the cut. |
| `TestR8_ACellIsReplacedWhileHalfOfAnotherIsDown/west` | It expects F24's refusal, and then starts the other cell. | Weaker. The old one did conflict with the fix, but the new one hid a regression: two cells that were lost crosswise could not be replaced. That part of the fix was undone (F268). |
| `TestKnownBug_F171_...` | Its successor leaves 2.5% of the disks free. | Accepted: no fix could meet capacities of one byte. It covers level 3 only. |
| `withSplitSource` | It imitates a client of 0.6.0, where it relied on F301. | As strict. |

## Changes after 62575f66

A tester (a model) who wrote none of them read each change, and ran those where a run is named.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestStatusNamesASourceThatItsQuotaRefuses` | `synctest.Wait()` before the last check | The test was wrong; as strict for what is promised. Each node builds the warning from its own replica, and a follower may apply a commit just after its acknowledgement. quotas.md says that the warning ends, not that it has ended by the acknowledgement. The wait adds no simulated time, so a delay by any timer still fails. Runs: the old steps saw the warning in 1 of 388, and it was gone after the wait, in 0 s; the new test passed 381 of 381 (both loops ended at a time limit), and failed 3 of 3 with a warning that never ends. |
| `TestKnownBug_F213_GrowthElsewhereHidesWhatAQuickBackupLeftOut` | Removed, for TestF213_GrowthElsewhereDoesNotHideWhatAQuickBackupLeftOut | Stricter: the same case on whole nodes, and required. Run on 62575f66, it fails. |
| `TestKnownBug_F268_BothCellsZeroAreReplacedInACrosswiseCut` | Removed, for two tests in crosswise_test.go | **Not the same claim.** The old one wanted a replacement refused. Both are still accepted, and the new tests need that as their setup. They require that each side's backups from the cut restore. The page's proof that no rule can refuse one reads soundly. No expected failure now shows the two clusters, so they must stay in the known issues. |
| `TestKnownBug_F210_OneOfManyMountsGoesWithItsFolderWhileJobsOverlap` | Now TestF210_..., required | Stricter: the exact note, three times, then its acceptance. What is still open has a new expected failure. |
| `TestR17_OneOfManyMountsIsMissedThatOnlyItsOwnSeriesKnows` | The last backup moved out of the helper | As strict: the same folder and note. |
| `TestF246_ABucketIsNotCalledBackWithOneObject` | `scan-*` exits 2, not 0; a pattern with one match exits 0 | As strict, for a changed rule: the old line required F343. The cost (a dated dump in a bucket needs its exact key) is recorded. |
| `TestH1_TwoOfficersHoldsOfOneNameBothStand` | On sources, the second officer gets exit 9, not 1, and there are 3 holds, not 2 | As strict, for a changed rule (F320, cost recorded). Outcome and count are still exact, so his hold cannot pass for hers. Holds on backups are unchanged. |
| `TestR8_ABackupWhoseKeyWasRepairedOntoTheWrongDisksIsListedAsCopying` | Four fixed cases for one | Stricter. The old five nodes held 3, 4 or 5 shards by chance. Level 2 now has 3 and 5, and level 3 is new. |
| `TestR8_TwoSitesThatHaveReplacedEachOtherSaySoAndEraseNothing` | Setup moved to a helper | As strict: the same steps and checks. |
| `TestR8_InACutOnlyOneSiteCanReplaceTheOthersCellZero` | Helper inlined | As strict. |
| `TestF241_LatestRollsBackNoPathOfWhichAnotherJobHasMore` | Two more paths | Stricter. |
| `TestR24_AMachineWithMountsParksWithoutItsLastBackupsKey` | Sums added, and checked | Stricter. |
| `TestF322_TwoFullBackupsInARowKeepEachJobsHabit` (new since 62575f66) | Body shared with a second case | As strict: with no patterns it is the old body. |
| approvals/ledger_test.go, `desk` (all its tests) | The callback returns true, not nil; a grant sets `RunTime` | As strict: it follows the product's signature and grant. No check changed. |
| twin/rig_test.go, `simulate` (all its tests) | Sets the new `ConfirmForRemoval` to the old stub | As strict. |
| Helpers: nodetest/holds.go, steered.go, bench/history/check.go | A flag, `KnownLevel` passed on, a longer message | As strict. |
| `judge/logs.py` and `judge/space.py` | Parked logs are judged for phantoms. Over a fifth of a site's chunks stored twice is no longer the known issue. | Stricter, by another tester (a model). The first rule for phantoms missed a planted one, so only an unknown outcome now accounts for an unknown ID. |
| `TestN66_AJobThatKeepsToOneFileSystem…` | Its tmpfs is no longer named `disk`. | A tester (a model) advised it: that name made `mkfs.btrfs disk` refuse in other tests, which then skipped. No check changed. |

## Changes with jobs that are compared apart

A tester (a model) who wrote none of them read each change since 0.7.0 to the tests below. Expected failures that became ordinary tests are stricter, and are not listed.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestF240_...` | An erased trial of new paths makes `recover` exit 2 with both IDs, and pass with `--job` | **Not the same claim.** No command picks between jobs any more. |
| `TestF355_...`, `TestR17_EachJobAcceptsTheLossOfItsOwnFiles` | Each job accepts a loss for itself | A changed rule. F355's case of a third job and an edit had gone, and is back. |
| `requireLastNormal` | Asks by job, and without one takes the same answer or a refusal that offers it | As strict, for a changed rule. |
| `TestR17_APatternThatMatchesNothingChangesNoVerdict` | The good backup is the job's own | A changed rule. |
| `e2e.User.Fails`, `TestF241_...` | A note on the job may come before the error. F241 checks only the exit code of one refusal | As strict, but for that message's length. |
| The tests of carried mounts | Three run at level 3, and one no longer requires that a mount is forgotten | As strict: each still requires the missing mount's note. Level 4 has a test of its own. |
| `TestR17_ABackupHasShrunkOnlyAgainstItsOwnSeries`, `...WhenACatalogCellIsAdded` | A job's first backup is not shrunk, so the second test empties its own folder | A changed rule. |
| `TestR25_NoPolicyExpiresAnIndependentBackup` | Runs at level 4 | As strict. Below that level its control, a stream, no longer expires. |
| `keepsLastNormal` | The last good backup stays two days longer | A changed rule (Z4), and still exact. |
| The tests of two clusters and of a crosswise cut | They override the tiebreaker | As strict: they now test the override. |
| `TestJ1_ARulingWithoutAnIDCountsForNoBackup` | No such ruling counts | Stricter. |
| `TestWhenUnchangedFilesAreRead` | Both earlier backups lose their record | As strict: the mock would otherwise offer the older one. |
| `TestI8_...` | Without the proof's hooks, and also after a power cut | Stricter. |
| Four `TestR28_` tests of ext4's proof, and the guest's steps | Replaced by one, in which `--trust-restarts` reads a thirtieth | **Less strict, on purpose.** [The proof is gone](trusting-restarts.md), and the default still reads everything. |
| The checker's `find`, images and lone sites | "Nothing was searched" is judged as no match, bitmaps are trusted, and `job run` must work at one site | As strict, or stricter. |

A second tester (a model) read these, which came later.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestY3_...` | It waits a minute before it demands a second refusal | The old demand was wrong, since nodes keep their figures by design. But **nothing bounded what could be locked in that minute.** The test now does, and fails if a node's figures only age. |
| The rig of `e2e` | Clusters are in memory where there is room | No limit, seed or load has changed, and a kill never dropped unsynced writes. **The suite no longer meets a slow disk**, which had shown a start's 95 syncs in a row. CI still runs the short history and the recorded checks on a disk. The failure that prompted it [had another cause](refill-over-a-thin-link.md#jitter-was-taken-for-a-queue). |
| `TestN78_...` | The expected failure became an ordinary test, without its stand-in for a node that is never demoted | **Not the same claim.** With the stand-in, the slowest backup took 0.9, 2.2 and 14 s. The expected failure is back beside it. |
| `TestF347_...`, `TestF7_...`, `TestWhichJobsAUserMayMean...` | An unnamed backup that leaves out more is refused as a choice, where it was taken with a note | A changed rule. Each demands the refusal, and that it names the other backup. |
| `TestR17_APeriodsBackupKeepsItsPlace...`, the tests of a source in two cells | Their records are identified, and their map is an old release's | As strict. They set up what no longer comes about by itself. |
| `TestY3_...`, the model of jobs, `TestR30_ASmallBackupIsCountedWithoutAKey` | A longer lock is tried, an excuse has gone, and the count of calls is exact | Stricter. |
| The tests of drafts, `commitUnheard`, the panic in a group, `nodetest.Spread` | They follow the new commit path. A draft may have several nodes | As strict. Other tests that saved many files now take that path too, and it was not checked which of them meant an upload. |
| `TestDropsThatComeTogetherAreAllApplied` | Senders no longer wait for the batch, and a lookup must miss at once | A changed rule. Its timing no longer shows that the drops share one batch. |
| The proxy's test, the judge of stalls | Other addresses, and two more faults under the same limit | As strict. |
| The tests of a death in mid-copy, `TestRemovedPackStaysGone` | They strike at the digests, which now come before the lists, and allow one key for the sums | As strict. Nothing strikes between the digests and the lists. |
| `TestN31_...`, the count of a night's uploads | An expected failure became an ordinary test, and uploads are counted in the log | As strict, with the same load and limit. |
| The rule `M12-sent-twice` for parked backups | The list of files may take 128 bytes a file, if that is over 16 KiB | As strict for every client that parked before, since none has over 128 files. For the new trees of 1,500 it catches a resend of the whole, but not of up to about 45 files. |

`TestAHubBoundsTheCallsForAPack` failed 6 of 128 runs, at 45.0 calls a pack. It counted 140 to 385 calls with which the owners compare their shares as they start, and hedged lookups had added about 30 to its 17,750.
It now waits for the start to end, and its limit is 44.5 in place of 45. In 192 runs the most was 44.23.

## Tests of whole clusters that failed now and then

[The page on them](flaky-cluster-tests.md) has the causes and rates. No demand was lowered.

| Test or rig | Change |
| --- | --- |
| Every package that mounts | It runs in a mount namespace of its own. No test changed. |
| `e2e/backups`, `machine.try` | `umount` waits up to a minute while the mount is busy. |
| `e2e.User.WaitHealthy` | The status that it returns must itself be healthy, within the same time. |
| `e2e.Windows.Restart` | Wine's server may have ended already. |
| `quotasHold` | The same bound, written as a sum, so that a count that falls does not wrap round. |

When buckets became [read-only below level 3](format-level.md#what-080-still-does-for-programs-before-070), these changed.

| Test | Change |
| --- | --- |
| Two `TestG4_` tests | They no longer run at level 2 too. A new one has a repeat place the hold of a version that 0.6.0 stored. |
| `TestG1_BelowTheLevelAPutIsRefusedIfItsBucketHasChanged` | Deleted with its code. Every put is now refused there. |
| `TestWorkThatAnEarlierReleaseBeganIsFinished` | In the store of 0.6.0 it demands that refusal before `upgrade finish`. After it, the stored upload must still complete. |
| The tests of clients of 0.5.0 | They demand that such a client is told to upgrade, and no longer that the map lists the quotas. |

## Accepting the disks

Two tests began to run `node accept-disk` before they counted key shards, since [a node in doubt](doubt-about-disks.md) rightly keeps a live backup's replaced shards. A reviewer (a model) who wrote neither change found both less strict than before.

| Test | What had loosened | Now |
| --- | --- | --- |
| The recorded check's last look | It accepted the disks before every look. So a key that is erased or has expired could have stayed until then, though doubt must never delay an erasure. `check --read-data` no longer ran on a cell in doubt. | Both are judged first. Then it accepts the disks, and judges everything as before. |
| `TestR14_AGroupThatIsLostWithALog...` | The lost group's shards had to go only after the disks were accepted. | They must go, or stay, within the same minute before that. The exact count follows. |

Neither notices a node that is in doubt for no reason. The tests of `stores/doubt` and `node/tests/wrongdisks` do that.

## A doubtful backup in the recorded check

One run of the outage check failed with `wrong-exit-code` on programs that had not changed. A job's first backup was saved while its site went back to old disks, and was marked as doubtful, as one is if a check has to be skipped. `last-normal` then rightly exited 2.
The judge now reports the mark itself unless a fault that is not mild overlapped the backup, which it did not look at before.

At first the client of two jobs asked only for `latest` after such a mark. A tester (a model) found that looser, since a wrong backup or exit 4 from `last-normal --job` then went unseen, and that a backup with bad JSON made the client raise.
It now asks for either name as before. After a mark `last-normal` may refuse, and exits 0 and 4 are still judged. Bad JSON is left to the judge.

## A forged archive, offline

`TestAR11_TheClusterConfirmsOnlyItsOwnArchives` had replaced an expected failure. The same tester found that it demands less, since it asks the cluster, and a forged archive still verifies unmarked without a config that knows of the rotation.
The expected failure is back beside it, as `TestKnownBug_AR11_AnArchiveThatAReplacedSecretHasSealedVerifiesOffline`, and [AR11](bugs/AR11-replaced-secret-signs-a-receipt.md) is a known issue again.

## KE10's three nodes

Both tests of KE10 stop three of east's nodes, and demand that west is then not replaced. They saved 29 backups so that some pack would have a shard on the first three.
Since new shards keep off nodes in doubt, and small packs are merged, that failed in 6 runs of 48. In the one failure that was examined, no pack lay on all three and all 29 backups could be read, so the replacement was right.
The tests now stop three holders of a pack that has chunks. The assertions are the same, and 240 runs passed.
A second reader (a model) found them as strict, and likewise the longer wait for a command's output and the PostgreSQL recipe's test.
