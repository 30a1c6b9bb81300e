# Bugs

One file for each bug: how it showed, the cause, the fix, the test and the cost.

A state that says "known limit" is in [the promises](../../docs/promises.md#known-limits), and what is still open is in [the known issues](../../docs/known-issues.md).

## Found in 0.8.0, and in its fixes

| ID | Bug | State |
| --- | --- | --- |
| KE1 | [A rolling start on wrong disks destroyed keys](KE1-rolling-start-destroys-keys.md) | Fixed |
| KE2 | [A slow host beside wrong disks destroyed keys](KE2-hedged-repair-destroys-keys.md) | Fixed |
| KE3 | [A second cluster took a shared cell and swept it](KE3-rival-cluster-sweeps-the-shared-cell.md) | Fixed |
| KE4 | [The tiebreaker accepted a mounted bucket](KE4-tiebreaker-on-a-mounted-bucket.md) | Fixed |
| KE5 | [`check` and `gc --wait` passed over a node in silence](KE5-check-and-gc-skip-a-node.md) | Fixed |
| KE6 | [A key that was filed after its holder had died was never repaired](KE6-key-filed-after-its-holder-died.md) | Fixed |
| KE7 | [`status` exited 0 with an unhealthy answer, and promised redactions on full disks](KE7-status-contradicts-itself.md) | Fixed |
| KE8 | [The log's seats, and moved shards, went to the wrong disks](KE8-seats-and-shards-on-wrong-disks.md) | Fixed |
| KE9 | [Repair put three shards in one rack](KE9-repair-ignores-racks.md) | Fixed |
| KE10 | [One backup that was lost earlier made every replacement need `--accept-loss`](KE10-an-old-loss-forced-accept-loss.md) | Fixed |
| TD1 | [Doubt about disks crowded a rack, and `status` said healthy](TD1-doubt-crowded-a-rack.md) | Fixed |
| TD2 | [One host's reboot left `status` degraded for ten minutes](TD2-reboot-left-status-degraded.md) | Fixed |
| EX1 | [A weekly or edited job expired the only copies of a lost disk](EX1-another-line-hid-a-lost-disk.md) | Fixed |
| EX2 | [The last whole backup before a shrunk one lost its 30 days](EX2-protection-ended-with-another-backup.md) | Fixed |
| EX3 | [Two named jobs of one path expired each other](EX3-two-jobs-of-one-path.md) | Fixed |
| EX4 | [A dated backup was never compared, and counted as whole](EX4-dated-backups-counted-as-whole.md) | Fixed |
| EX5 | [A copy that a redaction had emptied expired the real dumps](EX5-emptied-copy-counted-as-whole.md) | Fixed |
| EX6 | [A parked backup was filed after a newer one, which then expired](EX6-parked-backup-passed-a-newer-one.md) | Fixed |
| EX7 | [A job's script saved a dump that had failed in a pipeline](EX7-failed-dump-in-a-pipeline-was-saved.md) | Fixed |
| EX8 | [An edited script's dumps expired another database's](EX8-edited-script-expired-another-databases-dumps.md) | Fixed |
| EX9 | [Ransomware that deleted the originals a backup later was called normal](EX9-two-step-ransomware-was-called-normal.md) | Fixed |
| EX10 | [The manual's `--allow-empty` did not free a central job](EX10-allow-empty-freed-no-central-job.md) | Fixed |
| EX11 | [A folder that emptied while the last backup could not be read was kept for only 30 days](EX11-emptied-folder-was-kept-for-30-days.md) | Fixed |
| EX12 | [The last backup before a loss expired if only another job or site had seen the loss](EX12-loss-that-only-another-job-or-site-saw.md) | Fixed |
| CH1 | [An absolute exclude matched nothing under some tops](CH1-absolute-exclude-matched-nothing.md) | Fixed |
| CH2 | [`--job` let a rollback take another folder's backup](CH2-job-flag-skipped-the-rollbacks-guard.md) | Fixed |
| CH3 | [A case closed over a short name, and over the same number in a folder beside](CH3-case-closed-over-another-name.md) | Fixed |
| CH4 | [A choice narrowed by job or name, and then went by the line alone](CH4-choice-went-by-the-line-alone.md) | Fixed |
| CH5 | [The only full backup was no rival of the quick ones around it](CH5-only-full-backup-was-no-rival.md) | Fixed |
| CH6 | [`--without-cases` exited 0 and gave the patient's files](CH6-without-cases-gave-the-files.md) | Fixed |
| CH7 | [A repeat forgot what the first run chose, or believed a drill](CH7-repeat-forgot-its-choice.md) | Fixed |
| CH8 | [Exit 4 was given for what exists](CH8-exit-4-for-what-exists.md) | Fixed |
| CH9 | [The report judged a job by backups that did not save it](CH9-report-judged-a-job-by-other-backups.md) | Fixed in part |
| CH10 | [The dashboard misled after an outage, and in four lists](CH10-dashboard-misled.md) | Fixed |
| CH11 | [A redaction gave a false reason, a plan refused a limited credential, and a mount outlasts a revocation](CH11-redaction-plan-and-mount.md) | Fixed in part |
| AR1 | [An import erased the cluster's own object](AR1-an-import-erased-the-clusters-own-object.md) | Fixed |
| AR2 | [An import brought an erased backup back as its redacted copy](AR2-an-import-brought-back-an-erased-backup.md) | Fixed in part |
| AR3 | [The next archive overwrote a finished one](AR3-the-next-archive-overwrote-a-finished-one.md) | Fixed |
| AR4 | [A node on an old image carried a change past a rotation](AR4-old-image-carries-a-change-past-a-rotation.md) | Fixed in part |
| AR5 | [The import of a held source became a credential, and the next rotation ended all others](AR5-an-import-became-a-credential.md) | Fixed |
| AR6 | [`archive verify` read the page cache](AR6-verify-read-the-page-cache.md) | Fixed |
| AR7 | [An import passed over a damaged backup](AR7-an-import-passed-over-a-damaged-backup.md) | Fixed in part |
| AR8 | [An import reordered backups, and split an edited job](AR8-an-import-reordered-backups.md) | Fixed |
| AR9 | [The recipes for restic and Borg lost rights and files, and mixed machines](AR9-the-import-recipes-lost-rights-and-files.md) | Fixed |
| AR10 | [An archive's hold made a retained case overdue, and fed the next archive](AR10-archives-holds-did-too-much.md) | Fixed in part |
| AR11 | [A replaced secret signed a receipt for a backup that restores](AR11-replaced-secret-signs-a-receipt.md) | Fixed in part |
| AR12 | [A rotation installed a copied secret, and kept what a second `admin` had issued](AR12-rotation-kept-a-thiefs-access.md) | Fixed in part |
| AR13 | [With the new secrets file lost, nothing that was lost could be replaced](AR13-lost-file-and-lost-site.md) | Fixed |
| AR14 | [One lost file of an archive cost a whole backup, and a key with a space was "no key"](AR14-one-lost-file-cost-a-whole-backup.md) | Fixed |
| AR15 | [An import said that nothing had changed, and lost its warnings and audit entries](AR15-an-import-said-that-nothing-had-changed.md) | Fixed |
| AR16 | [Two of the roles that the manual names could not finish a writing or an import](AR16-real-roles-could-not-finish-an-archive.md) | Fixed |
| MA1 | [An abandoned S3 write erased a newer object](MA1-abandoned-write-erased-a-newer-object.md) | Fixed |
| MA2 | [The MariaDB recipe did not restore what it had saved](MA2-mariadb-recipe-altered-data.md) | Fixed |
| MA3 | [Ordinary spellings of a Windows path meant something else, or nothing](MA3-windows-paths-had-several-spellings.md) | Fixed |
| MA4 | [A refused DeleteBucket stopped all writes to its bucket](MA4-refused-bucket-delete-stopped-writes.md) | Fixed |
| MA5 | [A lost key stops a locked bucket's listings, and aborted parts stay charged under a hold](MA5-lost-key-and-aborted-parts.md) | Open |
| MA6 | [A machine's backups stopped in silence](MA6-backups-stopped-in-silence.md) | Fixed |
| MA7 | [On Windows, others could read keys, and a backup made other programs' writes fail](MA7-windows-keys-and-writers.md) | Fixed |
| MA8 | [The packaged agent had no home](MA8-packaged-agent-had-no-home.md) | Fixed |
| MA9 | [A Windows restore syncs no names, its agent keeps its time zone, and no alert named two clusters](MA9-windows-names-zone-and-alert.md) | Fixed in part |
| LI1 | [A full link between the sites carries its packs in vain](LI1-full-site-link-carries-packs-in-vain.md) | Fixed |
| LI2 | [A crowd of backups behind one full uplink saves almost nothing](LI2-crowd-on-a-full-uplink-saves-nothing.md) | Fixed |
| LI3 | [Machines that restore at once through one full link exit 5](LI3-restores-fail-on-a-full-link.md) | Fixed |
| LI4 | [Five minutes' patience goes to the wrong callers](LI4-five-minutes-for-the-wrong-callers.md) | Fixed in part |
| LI5 | [Restores fail behind a limited or stalling proxy, and backups at a captive portal](LI5-proxies-and-portals.md) | Fixed |
| LI6 | [With three of twelve nodes down, unchanged data is stored again](LI6-three-nodes-down-store-data-twice.md) | Fixed in part |
| LI7 | [A start after a merge could read the whole index](LI7-start-after-a-merge-read-the-index.md) | Fixed |
| LI8 | [The return of the second site stops the restores that the first was serving](LI8-return-of-a-site-stops-restores.md) | Fixed |
| LI9 | [A crowd of restores on very slow disks starves the cell's log](LI9-restores-fail-on-busy-disks.md) | Fixed |
| LI10 | [Recovery from a power cut is slow, and `status` overstates trouble](LI10-slow-recovery-and-false-alarms.md) | Fixed in part |
| TU1 | [Backups that had queued for a full link failed at a short cut](TU1-queued-backups-failed-at-a-cut.md) | Fixed |
| TU2 | [An S3 GET waited behind uploads on a thin uplink](TU2-s3-get-waited-behind-uploads.md) | Fixed |
| TU3 | [A thin link excused a silent site for three minutes](TU3-thin-link-excused-a-silent-site.md) | Fixed in part |
| TU4 | [A mount's read fails late after a crawl](TU4-mount-fails-late-on-a-thin-link.md) | Open |
| TU5 | [A backup neither ended nor failed behind a proxy with short tunnels](TU5-backup-never-ended-on-short-tunnels.md) | Fixed |
| NC1 | [A restore that excluded the list of accounts gave files to other people](NC1-owners-went-by-number-without-their-accounts.md) | Fixed |
| NC2 | [A rollback ignored an exclude that named its destination](NC2-rollback-ignored-an-exclude-by-its-destination.md) | Fixed |
| NC3 | [A writable overlay over a new image was saved with the old one's bytes](NC3-writable-overlay-kept-old-bytes.md) | Fixed |
| NC4 | [A machine's own rollback with `--without-cases` deleted a case's files](NC4-rollback-deleted-a-cases-files.md) | Fixed |
| NC5 | [A large JSON document with a credential in it was left out](NC5-large-json-with-a-credential-was-left-out.md) | Fixed |
| NC6 | [An S3 key with a colon passed for a path on a drive](NC6-s3-key-passed-for-a-drive.md) | Fixed |
| NC7 | [`cat --by-name` said that a live S3 object did not exist](NC7-cat-by-name-denied-an-object.md) | Fixed |
| NC8 | [A rollback kept the flags that had been set since the backup](NC8-rollback-kept-later-flags.md) | Fixed |
| NC9 | [A backup's second attempt expected a mount whose loss had been accepted](NC9-second-attempt-expected-a-retired-mount.md) | Fixed |
| NC10 | [The PostgreSQL recipe unmounted its overlay under a server that was still exiting](NC10-recipe-unmounted-under-an-exiting-server.md) | Fixed |
| NO1 | [Two histories each changed the secret, and the merge dropped one](NO1-two-histories-two-secrets.md) | Fixed in part |
| NO2 | [A merge of two histories shut out the nodes that held the backups](NO2-merge-dropped-live-nodes.md) | Fixed in part |
| NO3 | [Status was healthy before two histories had met](NO3-healthy-before-histories-met.md) | Fixed |
| NO4 | [A commit rests on rot that no read has met](NO4-commit-rests-on-rot.md) | Open |
| NO5 | [Replaced nodes could not lend after a rotation](NO5-lend-after-a-rotation.md) | Fixed |
| NO6 | [Cells that were lost crosswise could be replaced only with a waiver](NO6-crosswise-loss-needed-a-waiver.md) | Fixed |
| NR1 | [Old disks with a one-site hold crashed every leader of their cell](NR1-lone-hold-on-old-disks-crashed-leaders.md) | Fixed |
| NR2 | [An import that its repeat overtook exited 8 after adding backups](NR2-overtaken-import-exited-8.md) | Fixed |
| NR3 | [A backup that is being parked exits 8 after its site goes back to older disks](NR3-parking-backup-denied-after-old-disks.md) | Fixed |
| LC1 | [One shrunk job stopped the thinning of its whole source](LC1-shrunk-job-stopped-the-thinning.md) | Fixed |
| LC1a | [A job is marked as shrunk from another job of its path](LC1a-job-marked-as-shrunk-from-another.md) | Open |
| LC2 | [Cut-off dumps expired the only whole one, if that was dated or imported](LC2-cut-dumps-expired-a-whole-dated-one.md) | Fixed |
| TK1 | [One late node voided a legal hold, and a whole cell](TK1-late-node-voided-a-hold-and-a-cell.md) | Fixed |
| TK2 | [A first start of the new release on empty folders destroyed keys](TK2-upgrade-onto-empty-folders.md) | Fixed |
| TK3 | [A half-upgraded cluster called a rotation complete too soon](TK3-half-upgraded-rotation-leaves-old-keys.md) | Fixed |
| TK4 | [One lost key stopped every rotation](TK4-lost-key-stops-every-rotation.md) | Fixed |
| TK6 | [Removed nodes took the keys of erased backups with them](TK6-removed-nodes-keep-erased-keys.md) | Fixed in part |
| TK7 | [A refused late node closes both sites at their next restart](TK7-refused-late-node-closes-the-cluster.md) | Fixed |
| WD1 | [A backup that was made beside wrong disks went with them](WD1-backup-made-on-wrong-disks.md) | Open |
| I40 | [A starved host stalled backups for up to 7 s](I40-starved-host-stalled-backups.md) | Fixed in part |
| TN2 | [`gc --wait` missed a merge in flight](TN2-gc-wait-missed-a-merge.md) | Fixed |
| TP1 | [The agent's pipefail made a working script skip a database](TP1-pipefail-made-a-script-skip-a-database.md) | Fixed |
| TP2 | [A full backup by hand expired for one that excludes more](TP2-full-backup-by-hand-joined-a-job-that-excludes.md) | Fixed |
| TP3 | [One job's `--allow-empty` accepted the loss for another](TP3-one-jobs-allow-empty-freed-another.md) | Fixed in part |
| TP4 | [Each edit of a job brought back a disk that was retired](TP4-edited-job-expected-a-retired-disk.md) | Fixed |
| TP5 | [The MariaDB recipe could not restore a table that uses a sequence](TP5-mariadb-recipe-could-not-restore-a-sequence.md) | Fixed in part |
| TP6 | [The agent closed a command's standard error, and saved the fragment](TP6-agent-closed-a-filters-log.md) | Fixed |
| TP7 | [A folder of rotated exports got one more long lock each week](TP7-rotated-exports-were-locked-weekly.md) | Fixed |
| TP8 | [A smaller job's cut-off dump expired its last whole one](TP8-smaller-jobs-cut-dump-expired-its-whole-one.md) | Fixed |
| TP9 | [A pipeline in a sourced file, or after `eval`, hid a failed dump](TP9-sourced-pipeline-saved-a-failed-dump.md) | Fixed |
| TP10 | [A half-upgraded erasure cost the last whole backup its 30 days](TP10-home-of-0-8-asked-for-no-mark.md) | Fixed |
| TP11 | [An edit of a job hid ransomware that worked in two steps](TP11-edit-hid-two-step-ransomware.md) | Fixed |
| TR1 | [A case closed over a folder with the same number](TR1-case-closed-over-the-same-number.md) | Fixed |
| TR2 | [A rollback missed an exclude in its destination](TR2-rollback-missed-an-exclude.md) | Fixed |
| TR3 | [A failed `--only` pinned later recoveries to an old backup](TR3-failed-part-pinned-later-recoveries.md) | Fixed |
| TR4 | [A year in patients' numbers made everyone a lookalike](TR4-year-made-everyone-a-lookalike.md) | Fixed |
| TR5 | [A restore with the backup's own exclude gave nothing](TR5-exclude-above-the-top-gave-nothing.md) | Fixed |
| TR6 | [A repeated rollback kept a case's files](TR6-repeated-rollback-kept-a-cases-files.md) | Fixed |
| TR7 | [A stopped restore overruled a later request](TR7-stopped-restore-overruled-a-request.md) | Fixed |
| TR8 | [Many cases stopped a restore without them](TR8-many-cases-stopped-a-restore.md) | Fixed |
| TS1 | [Stale S3 writes passed for each other's repeats, and erased newer objects](TS1-stale-writes-vouched-for-each-other.md) | Fixed |
| TS2 | [A second cluster's archive erased the object that a first one had brought](TS2-second-import-erased-the-firsts-object.md) | Fixed |
| TS3 | [A client with a slow clock cannot at once replace what another has just put](TS3-slow-clock-is-refused.md) | Open |
| TS4 | [`--job KEY` can take the object of another S3 key](TS4-job-flag-takes-another-s3-key.md) | Fixed |
| TS5 | [An archive with new S3 objects stalled an import into a cluster of 0.8.0](TS5-new-objects-stalled-an-import-into-0.8.0.md) | Fixed |
| TS6 | [A hold or a lock on a damaged backup missed its only whole copy](TS6-hold-missed-a-damaged-backups-copy.md) | Fixed |
| TL1 | [A failed dump was saved, since a library named pipefail](TL1-library-vouched-for-pipefail.md) | Fixed |
| TL2 | [A new symlink took other folders out of a rollback](TL2-new-symlink-stopped-a-rollback.md) | Fixed |
| TL3 | [A rollback destroyed excluded files behind a lost symlink, a bind mount or braces](TL3-rollback-destroyed-excluded-files.md) | Fixed in part |
| TL4 | [An import lost an object behind one that was imported before the upgrade](TL4-import-hid-behind-an-earlier-import.md) | Fixed |
| TL5 | [A case closed over a folder whose date had a fraction of a second](TL5-case-closed-over-a-fraction.md) | Fixed |
| TL6 | [A suspension stopped the S3 keys of a later credential of that name](TL6-suspension-stopped-later-keys.md) | Fixed |
| TL7 | [A wildcard exclude took every symlink for a route to its files](TL7-wildcard-took-every-symlink.md) | Fixed |
| TL8 | [An exclude over many symlinks took quadratic time](TL8-exclude-over-symlinks-was-quadratic.md) | Fixed |
| TA1 | [A script that began with `set -eou pipefail` was refused](TA1-set-eou-pipefail-was-refused.md) | Fixed |
| TA2 | [A failed dump was saved, since a library turned pipefail off](TA2-library-turned-pipefail-off.md) | Fixed |
| TA3 | [A rollback destroyed excluded files behind a lost symlink with a roundabout target](TA3-lost-symlink-by-another-path.md) | Fixed in part |
| TA4 | [A new symlink made a `!` pattern delete excluded files](TA4-new-symlink-took-an-exclude-back.md) | Fixed |
| TA5 | [A symlink outside the destination, or a replaced one, left files out of a rollback](TA5-symlinks-left-files-unrestored.md) | Fixed in part |
| TA6 | [An exclude over many symlinks took quadratic time if their targets had `[`](TA6-brackets-were-quadratic.md) | Fixed |
| TD3 | [An import made a forged archive a confirmed one](TD3-import-confirmed-a-forged-archive.md) | Fixed |
| TN1 | [Beside a node of 0.8.0, `check` and `gc --wait` named no node that was down](TN1-no-node-named-beside-0.8.0.md) | Fixed |

## Found in 0.7.0

| ID | Bug | State |
| --- | --- | --- |
| Z1 | [Two jobs' dumps of one name expired each other](Z1-two-dumps-of-one-name.md) | Fixed |
| Z2 | [Dated folders that were saved on one day expired each other](Z2-dated-folders-expired-each-other.md) | Fixed |
| Z3 | [Two names could share a series, and the older one's only backup expired](Z3-two-names-shared-a-series.md) | Fixed |
| Z4 | [Only an encrypted backup got the month's lock](Z4-encrypted-backup-took-the-lock.md) | Fixed |
| Z5 | [Three attacks raised no alarm, and `last-normal` gave their result](Z5-attacks-that-raised-no-alarm.md) | Fixed |
| Z6 | [`recover` exited 0 with a quick job's files](Z6-recover-took-the-quick-backup.md) | Fixed |
| Z7 | [`latest` took one of two jobs in silence](Z7-latest-of-two-jobs.md) | Fixed |
| Z7a | [Before `upgrade finish`, an officer's `latest` takes two dumps of one name for one job](Z7a-officer-cannot-tell-stored-dumps-apart.md) | Fixed in 0.8.0 |
| Z8 | [A rebuilt machine carried out an old `job run`](Z8-rebuilt-machine-carried-out-an-old-request.md) | Fixed |
| Z9 | [Dumps that were named by the time of day never expired, and nothing said why](Z9-timed-names-were-never-thinned.md) | Fixed |
| Z10 | [A case on a Windows path closed while the file still restored](Z10-case-on-a-windows-path.md) | Fixed |
| Z11 | [Every restore by the Windows client exited 1](Z11-windows-restore-failed.md) | Fixed |
| Z12 | [One administrator could lock the fleet through a job](Z12-job-locked-without-an-officer.md) | Fixed |
| Z13 | [On a slow link, MariaDB dropped a dump that was left unread](Z13-slow-link-starved-a-dump.md) | Fixed |
| Z14 | [A long job starved the others, and a moved window started a run outside it](Z14-long-job-starved-the-others.md) | Fixed |
| Z15 | [MinIO's clients were refused, and `mc mirror -a` copied nothing](Z15-minio-clients.md) | Fixed |
| Z16 | [A failed dump in a pipeline was saved](Z16-failed-dump-in-a-pipeline-was-saved.md) | Fixed |
| Z17 | [An S3 key outlived the administrator who issued it](Z17-s3-key-outlives-its-issuer.md) | Fixed |
| Z18 | [A restore trusted `syncfs` on kernels where it reports nothing](Z18-syncfs-on-old-kernels.md) | Fixed |
| Z19 | [A node kept its old state on disk after a snapshot, and slept under Pebble's lock](Z19-old-state-stayed-after-a-snapshot.md) | Fixed |
| Z20 | [Slips in job files were taken, or refused without a line](Z20-slips-in-job-files.md) | Fixed |
| M1 to M4 | [The report said that all was well](M1-report-said-all-was-well.md) | Fixed |
| M4 | [A killed run left no trace, and a failure went with the agent's state](M4-killed-run-left-no-trace.md) | Fixed |
| M5 | [One laptop's rehearsal cleared the failed rehearsal of all servers](M5-small-rehearsal-hid-a-failed-one.md) | Fixed |
| M6 to M9 | [The morning rewrote the night, and an outage looked well](M6-the-morning-rewrote-the-night.md) | Fixed |
| M10 | [`find` and `quota show` answered "nothing" where they had not looked](M10-silent-misses.md) | Fixed |
| | [A refill crawled while its twin was busy](jitter-throttled-a-refill.md) | Fixed |
| F330a | [An edit of a job can expire the last backup that 0.5.0 stored](F330a-backups-without-a-series.md) | Fixed in 0.8.0 |

## Found in 0.6.0, and in its fixes

| ID | Bug | State |
| --- | --- | --- |
| E1 | [A parked backup was compared with committed ones only](E1-parked-backups-were-not-compared.md) | Fixed |
| E2 | [Clocks that were once fast put parked backups out of order](E2-parked-backups-out-of-order.md) | Fixed |
| E3 | [A backup of other paths in between hid an emptied folder or an attack](E3-another-series-in-between.md) | Fixed |
| E4 | [After two busy nights, the last backup before an attack expired](E4-run-of-alarms-spared-only-its-first.md) | Fixed |
| E5 | [Unchanged files counted as replaced](E5-second-copies-counted-as-replaced.md) | Fixed |
| E6 | [Redacting a backup that was once parked made a policy expire another](E6-redacted-copy-dropped-a-field.md) | Fixed |
| E7 | [After the upgrade from 0.5.0, every dump counted as shrunk](E7-every-dump-counted-as-shrunk.md) | Fixed |
| E8 | [Many other backups in between hid an attack, or the last normal backup](E8-many-backups-in-between.md) | Fixed |
| E9 | [Two dumps whose numbers equalled their start times displaced each other](E9-number-that-equals-the-start.md) | Fixed |
| E10 | [A site that returned with slow clocks backdated parked backups](E10-slow-site-backdated-parked-backups.md) | Fixed |
| E11 | [A plain backup in a bucket's source let a policy lock its objects](E11-policy-locked-objects.md) | Fixed |
| E12 | [A policy was late to lock a parked backup](E12-late-lock-on-a-parked-backup.md) | Fixed |
| E13 | [An incomplete backup hid the next one's attack](E13-incomplete-backup-hides-an-attack.md) | Fixed |
| E14 | [A backup with an exclude hid an attack on what it left out](E14-exclude-hides-an-attack.md) | Fixed |
| E15 | [Another job's --allow-empty accepted a missing mount](E15-another-job-accepts-a-missing-mount.md) | Fixed |
| E16 | [An accepted empty folder was refused again after another job's backup](E16-accepted-empty-folder-is-refused-again.md) | Fixed |
| F1 | [`restore latest DEST --delete` replaced a folder by another job's](F1-latest-wipes-another-jobs-folder.md) | Fixed |
| F1a | [A rollback wipes a folder beside the named paths](F1a-rollback-wipes-a-folder-beside-the-named-paths.md) | Fixed |
| F2 | [A rollback wiped a folder above or below a top that was named through a link](F2-top-behind-a-link.md) | Fixed |
| F2a | [Three more ways lead past the guards of a rollback](F2a-three-ways-past-the-rollback-guards.md) | Fixed |
| F3 | [A rollback to a redacted copy deleted an excluded database](F3-redaction-broke-a-pattern.md) | Fixed |
| F3a | [A rollback to a copy that 0.6.0 redacted deletes excluded files](F3a-old-redacted-copy-deletes-excluded-files.md) | Fixed |
| F4 | [After a redaction a rollback took the top's parent for the top](F4-redaction-moved-the-top.md) | Fixed |
| F5 | [A redacted copy rolled back wrongly in three more ways](F5-redaction-spoilt-the-record.md) | Fixed |
| F6 | [A `saved` pattern recovered one of three databases in silence](F6-pattern-recovers-one-of-several.md) | Fixed |
| F6a | [With one night's backups left, a recovery restores one of several dumps and exits 0](F6a-one-night-left-of-several-dumps.md) | Fixed |
| F7 | [`saved: /srv` took the redacted copy of another job](F7-recovery-took-a-redacted-copy.md) | Fixed |
| F8 | [A restore to a disk that was not there made a folder](F8-absent-disk-became-a-folder.md) | Fixed |
| F9 | [The check for a blank disk read a stale cache](F9-blank-check-read-a-stale-cache.md) | Fixed |
| F10 | [`cat latest --by-name` said nothing of a newer parked dump](F10-cat-hid-a-parked-dump.md) | Fixed |
| F11 | [A restore could not resume after the disk filled during its renames](F11-no-resume-after-a-full-disk.md) | Fixed |
| F12 | [A rollback wiped a folder under the top of which the backup had nothing](F12-rollback-of-an-unsaved-folder.md) | Fixed: see F1a |
| F13 | [A redaction by a relative path dropped other named paths and mounts](F13-relative-redaction-dropped-namesakes.md) | Fixed |
| F14 | [A tmpfs without inodes for an attribute was not called full](F14-no-inodes-for-an-attribute.md) | Fixed |
| F15 | [A backup by `client.FromFS` without times could not be restored cleanly](F15-entry-without-a-time.md) | Fixed |
| F16 | [Errors of a restore's destination had no kind in the Go client](F16-destination-errors-had-no-kind.md) | Fixed |
| F20 | [After a damaged backup, an emptied folder was saved](F20-emptied-folder-after-damage.md) | Fixed |
| F20a | [A source's mounts were forgotten if no earlier backup could be opened just then](F20a-mounts-forgotten-while-keys-are-out-of-reach.md) | Fixed |
| F21 | [A policy's delay ran out while it could not be undone](F21-delay-ran-while-undo-was-refused.md) | Fixed |
| F22 | [`site accept-old` revived revoked S3 keys, and took Object Lock off buckets](F22-accept-old-revives-s3-keys.md) | Fixed |
| F23 | [A case closed while its redactions were unfinished](F23-case-closed-over-unfinished-redactions.md) | Fixed |
| F24 | [In a cut, a working site could be replaced](F24-working-site-replaced-in-a-cut.md) | Fixed in 0.8.0, but for a known limit |
| F25 | [Key shards of replaced nodes stayed on hosts in service](F25-replaced-nodes-keys-stayed.md) | Fixed |
| F26 | [Revoking an operator's restore credential silenced a source's missed backups](F26-restore-credential-retired-a-source.md) | Fixed |
| F27 | [`audit verify --since` took an export of the trail, and checked nothing](F27-export-passed-for-a-check.md) | Fixed |
| F40 | [`--once` took other bytes under a name that its source had in another cell](F40-name-saved-in-two-cells.md) | Fixed |
| F41 | [A site destroyed a backup that its own record kept for a year](F41-extended-keep-lost-when-histories-met.md) | Fixed |
| F42 | [A backup that was held back was said not to exist](F42-held-back-name-was-given-away.md) | Fixed |
| F43 | [`--once` called an image's bytes other bytes](F43-image-and-stream-count-as-other-bytes.md) | Fixed |
| F44 | [The simulation's judge misread what old disks had reclaimed](F44-judge-misread-a-sweep.md) | Fixed |
| F45 | [Backups that took snapshots at once removed each other's folder](F45-snapshots-removed-each-others-folder.md) | Fixed |
| F46 | [The pause in expiry ran at a fifth of its speed](F46-expiry-pause-ran-slowly.md) | Fixed |
| F47 | [A test of quotas let a lost decision cross the cut](F47-lost-quota-change-acted.md) | Fixed |
| F50 | [Copies took the room that widening had freed, and a refill stopped](F50-copies-took-the-room-that-widening-freed.md) | Fixed |
| F51 | [Copies and presigned documents passed over what they were asked](F51-copies-and-documents-passed-over-their-terms.md) | Fixed |
| F52 | [A multipart upload outlived its bucket](F52-upload-outlived-its-bucket.md) | Fixed |
| F53 | [A case brought a patient's locked S3 version back into view](F53-case-uncovered-a-locked-version.md) | Fixed |
| F54 | [An endpoint at a site on old images served a revoked key](F54-old-site-served-a-revoked-s3-key.md) | Fixed |
| F55 | [An erased object could be read from its hidden parts](F55-erased-object-stayed-in-hidden-parts.md) | Fixed |
| F56 | [Endpoints and mounts never learnt of a replaced site](F56-endpoints-never-learnt-of-a-new-site.md) | Fixed |
| F57 | [A node began and ended lives of its cell without pause](F57-node-began-and-ended-lives-without-pause.md) | Fixed |
| F58 | [A small backup hung in its commit, once](F58-small-backup-hung.md) | Partly fixed |
| F59 | [A release that waited out a cut ended a hold that was placed meanwhile](F59-waiting-release-ended-a-later-hold.md) | Fixed |
| F60 | [A backup takes five minutes to fail beside a half-started twin](F60-backup-waits-beside-a-blank-twin.md) | Fixed |
| F61 | [An unchanged full backup raises an alarm after a quick one](F61-false-alarm-after-a-quick-job.md) | Fixed |
| F62 | [Fast clocks in another history passed the last guard of a lock](F62-fast-clocks-passed-the-last-guard.md) | Fixed |
| F63 | [After a cell was added, a new client could not back up to nodes of 0.6.0](F63-new-client-hung-beside-old-nodes.md) | Fixed |
| F64 | [A PUT that fitted its quota was refused until another upload's parts were dropped](F64-put-refused-before-parts-were-dropped.md) | Fixed |
| F100 | [A policy kept a quick backup in place of the full one](F100-quick-backup-displaced-the-full-one.md) | Fixed |
| F101 | [An incomplete backup gave way to one that lacked more](F101-incomplete-backup-gave-way-to-a-worse-one.md) | Fixed |
| F102 | [Jobs that ran at the same time forgot mounts](F102-overlapping-jobs-forgot-mounts.md) | Fixed |
| F103 | [The backup before a wiped disk could expire at once](F103-wiped-disk-spared-nothing.md) | Fixed |
| F104 | [With one site's clocks fast in a cut, `latest` was not the newest](F104-latest-after-one-fast-site.md) | Fixed |
| F105 | [A removal in doubt blocked another stream's name](F105-removal-in-doubt-blocked-a-stream.md) | Fixed |
| F106 | [A parked name got no clash mark if its rival was in another cell](F106-clash-in-another-cell.md) | Fixed |
| F107 | [A repeat of `--once` passed over revocations](F107-repeat-passed-over-revocations.md) | Fixed |
| F108 | [Quotas counted parked bytes twice, or not at all](F108-parked-bytes-miscounted.md) | Fixed |
| F109 | [Beside a lock that fast clocks had dated, a policy's shortest tier won](F109-shortest-tier-won.md) | Fixed |
| F110 | [`wal-fetch --parked` gave either of two parked contents](F110-either-of-two-parked-contents.md) | Fixed |
| F111 | [The search for earlier backups stuck at a parked one](F111-search-stuck-at-a-parked-backup.md) | Fixed |
| F112 | [A restart of the parking site was taken for the end of the WAL](F112-wal-ended-when-its-site-restarted.md) | Fixed |
| F113 | [Old disks held back an expiry that fast clocks had made](F113-lawful-expiry-held-back.md) | Fixed |
| F114 | [A parked backup that had lost chunks answered for a repeat](F114-broken-parked-backup-answered.md) | Fixed |
| F115 | [A false alarm stayed behind a flawed parked backup](F115-false-alarm-behind-a-flawed-backup.md) | Fixed |
| F116 | [Files that vanish for a night and come back encrypted raise no alarm](F116-files-vanish-and-come-back-encrypted.md) | Fixed |
| F117 | [A job that excluded each file of a mount forgot it](F117-excluded-files-hide-a-mount.md) | Fixed |
| F118 | [The rule about what backups leave out went too far in five ways](F118-omissions-went-too-far.md) | Fixed |
| F119 | [Among very many unreadable files, a missing share makes no gap](F119-gap-hidden-among-many-unread-files.md) | Fixed |
| F120 | [A blurred pattern let a reader guess the redacted name](F120-blurred-pattern-showed-the-name.md) | Fixed |
| F121 | [A recovery said that a source had no backup of a path, after its newest was redacted](F121-redacted-copy-hid-its-series.md) | Fixed |
| F122 | [A redacted copy outlived another history's erasure](F122-copy-outlived-another-historys-erasure.md) | Fixed |
| F122a | [A file returns if one history redacted it and then erased the copy](F122a-other-historys-copy-has-gone.md) | Fixed |
| F123 | [A restore did not sync all the folders that it made for its destination](F123-parent-folders-were-not-synced.md) | Fixed |
| F124 | [A restore of deep folders failed under a low limit on open files](F124-restore-ran-out-of-open-files.md) | Fixed |
| F125 | [A case closed over a PUT that waited for its turn](F125-case-closed-over-a-waiting-put.md) | Fixed |
| F126 | [An account whose name had no room in the record gave its rights to another](F126-acl-without-a-name-went-by-number.md) | Fixed |
| F127 | [A backup copied other sources through an overlay, or a file that was bound late](F127-backup-read-a-mount-through-an-overlay.md) | Fixed |
| F128 | [A parked backup was called erased while its site restarted](F128-parked-backup-was-called-erased.md) | Fixed |
| F129 | [A mount said that a parked backup did not exist](F129-mount-denied-a-parked-backup.md) | Fixed |
| F130 | [A backup that was parked under fast clocks reopened no case](F130-fast-clocks-kept-a-case-closed.md) | Fixed |
| F131 | [An S3 delete marker was restored as an empty file](F131-delete-marker-restored-as-an-empty-file.md) | Fixed |
| F132 | [A mount's `latest` moved on to a newer backup in the middle of a copy](F132-latest-moved-after-a-redaction.md) | Fixed |
| F133 | [A whole system that was restored through `--tar` got other owners](F133-archive-of-a-system-changed-owners.md) | Fixed |
| F134 | [An outage closed an NBD connection in the middle of a reply](F134-outage-closed-nbd-connections.md) | Fixed |
| F141 | [A job that had never ended was hidden by the machine's other backups](F141-job-that-never-ended-was-hidden.md) | Fixed |
| F142 | [A recovery went live early once a failover's history file had expired](F142-recovery-goes-live-once-history-expires.md) | Fixed |
| F143 | [A file without checksums on btrfs was trusted across a restart](F143-btrfs-file-without-checksums.md) | Fixed |
| F144 | [The timer stood down for files that a job excluded by a pattern](F144-timer-stops-for-excluded-files.md) | Fixed |
| F145 | [A credential past the first 4 KiB of a short text was saved](F145-credential-deep-in-a-script.md) | Fixed |
| F146 | [The packaged timer would repeat a parked backup every 15 minutes](F146-timer-repeats-a-parked-backup.md) | Fixed |
| F147 | [A large device's second reading passed for a stall](F147-second-reading-passed-for-a-stall.md) | Fixed |
| F148 | [A job ran before its window when summer time began](F148-window-opened-early-in-spring.md) | Fixed |
| F149 | [A recovery went live at once if its source held another server's WAL](F149-recovery-ends-on-another-servers-wal.md) | Fixed |
| F150 | [`Input.Checked` was ignored for paths and images](F150-check-was-never-called.md) | Fixed |
| F151 | [An agent never renewed its credential, or learned of a replaced site](F151-agent-never-renewed-its-config.md) | Fixed |
| F160 | [Old disks could not open a key that had been wrapped anew](F160-old-disks-could-not-open-a-rewrapped-key.md) | Fixed |
| F161 | [A site without a leader was replaced over its parked backups and holds](F161-leaderless-site-was-replaced-over-its-holds.md) | Fixed |
| F162 | [A blank twin vouched for a cell with too few marks](F162-blank-twin-vouched-for-too-few-marks.md) | Fixed |
| F163 | [The trail lacked a forced start, and some losses of parked backups](F163-forced-start-and-late-loss-were-not-audited.md) | Fixed |
| F164 | [Status and the alerts were wrong about cells in trouble](F164-status-gave-wrong-advice.md) | Fixed |
| F165 | [Status was healthy for an hour after the volume of the keys had failed](F165-healthy-with-a-dead-key-volume.md) | Fixed |
| F166 | [A replaced site's disks gave back nothing that cleanup had merged](F166-old-disks-gave-no-merged-pack.md) | Fixed |
| F167 | [A data folder that was copied elsewhere kept its key shards, and nothing said so](F167-moved-data-folder-keeps-key-shards.md) | Partly fixed; the rest is a known limit |
| F168 | [A site that was to be replaced got one second to answer](F168-old-site-got-one-second-to-answer.md) | Fixed |
| F169 | [A narrowed refill stuck for a week after three disks had been swapped](F169-refill-stuck-after-three-disk-swaps.md) | Fixed |
| F170 | [A dump failed beside unreadable chunks if its parent was a folder or an image](F170-dump-after-a-folder-failed.md) | Fixed |
| F171 | [A refill that filled up under 0.6.0 stays stuck after the upgrade](F171-refill-that-filled-up-before-the-upgrade.md) | Fixed |
| F180 | [A backup expired while no hold on its source could be made](F180-expiry-while-no-hold-can-be-made.md) | Fixed |
| F181 | [One site refused a hold as standing already, and the other had released it](F181-standing-hold-was-released-elsewhere.md) | Fixed |
| F182 | [A backup was erased while only silent nodes had its hold](F182-lost-hold-on-silent-nodes.md) | Fixed |
| F183 | [A revocation on both sides of a cut sent all of a machine's parked backups to an officer](F183-plain-revocation-spared-nothing.md) | Fixed |
| F184 | [A repeat went ahead without the marks that its first try had failed to raise](F184-repeat-skipped-the-marks.md) | Fixed |
| F185 | [A lock was confirmed although no node had stored its digest](F185-protection-without-its-digest.md) | Fixed |
| F186 | [Two histories' erasures both dropped out of the day's count](F186-erasures-of-two-histories-were-free.md) | Fixed |
| F187 | [The approval of an invitation for an hour served for one of a year](F187-approval-of-any-tokens-life.md) | Fixed |
| F188 | [An administrator could act under an officer's name](F188-officers-name-taken.md) | Fixed |
| F189 | [A site that woke from a pause issued a recovery credential for a suspended administrator](F189-woken-site-issued-for-a-suspended-administrator.md) | Fixed |
| F190 | [A replaced site that still ran gave old answers to ten kinds of query](F190-replaced-site-answered-queries.md) | Fixed |
| F191 | [A removed node's memory let a thief pose as a node for a week](F191-ticket-keys-outlived-a-node.md) | Fixed |
| F192 | [A lone hold that had been released held a lawful erasure back](F192-released-lone-hold-kept-an-erased-backup.md) | Fixed |
| F193 | [The last guard lost a lone hold, or the parked backup under it](F193-last-guard-missed-lone-holds.md) | Fixed |
| F194 | [The pause in expiry was lost with the disks of the site that had counted it](F194-pause-lost-with-a-sites-disks.md) | Fixed |
| F195 | [A cut during a hold on a source made the second site refuse listings](F195-cut-in-a-change-stopped-listings.md) | Fixed |
| F196 | [Two restarted sites that had each revoked alone both refused to list credentials](F196-both-sites-refused-to-list-credentials.md) | Fixed |
| F200 | [A quick job's empty backup let the full one turn empty](F200-quick-job-accepted-an-emptied-folder.md) | Fixed |
| F201 | [WAL that both sites had parked in turn ended early](F201-wal-parked-in-turns-ended-early.md) | Fixed |
| F202 | [A file's last whole copy expired on a machine that is always incomplete](F202-last-whole-copy-expired.md) | Fixed |
| F203 | [A share that came back after ten nights raised a false alarm](F203-returning-share-raised-an-alarm.md) | Fixed |
| F204 | [A machine with a mount could not park without its last backup's key](F204-machine-with-a-mount-could-not-park.md) | Fixed |
| F205 | [A gap that the client did not list was kept for only 30 days](F205-unlisted-gap-is-hidden.md) | Fixed in 0.8.0 |
| F206 | [The pause in expiry was shorter than cell 0's outage](F206-pause-was-shorter-than-the-outage.md) | Fixed |
| F207 | [Old disks held back the expiry of a backup from before the upgrade](F207-old-record-held-an-expiry-back.md) | Fixed |
| F208 | [A parked backup was listed after a newer S3 object](F208-object-left-no-room-for-parked.md) | Fixed |
| F209 | [Jobs that ran at the same time forgot one of many mounts](F209-overlapping-jobs-forgot-one-of-many-mounts.md) | Fixed |
| F210 | [One of many mounts goes unnoticed while jobs overlap](F210-one-of-many-mounts-goes-with-its-folder.md) | Fixed in 0.8.0 |
| F211 | [With 64 files unreadable for good, a policy expired nothing](F211-many-unread-files-stopped-expiry.md) | Fixed |
| F212 | [A second loss hid files that came back encrypted](F212-second-loss-hid-returning-files.md) | Fixed |
| F213 | [`last-normal` takes a quick backup if other files were added](F213-last-normal-takes-a-quick-backup.md) | Fixed in 0.8.0 |
| F220 | [A release that was held up ended a hold that was placed meanwhile](F220-moved-release-ended-a-later-hold.md) | Fixed in 0.8.0 |
| F221 | [A protected copy keeps a file if the other history's copy goes first](F221-protected-copy-outlives-the-other.md) | Fixed in 0.8.0 |
| F222 | [A node that had lost its copies of holds passed for one that had none](F222-emptied-state-folder-vouched-for-holds.md) | Fixed |
| F223 | [A case stayed retained although a reinstated backup held its paths](F223-retained-over-a-reinstated-backup.md) | Fixed |
| F224 | [Erased bytes that were gone were called overdue](F224-erased-bytes-called-overdue.md) | Fixed |
| F225 | [A source's trail left out a hold that one site had placed on a pattern](F225-trail-omitted-a-lone-hold.md) | Fixed |
| F226 | [A case advised removing a folder that held a ruled-out one](F226-advice-to-remove-a-ruled-out-folder.md) | Fixed |
| F227 | [restic's recipe could not restore while a site was away](F227-restic-recipe-needed-writes.md) | Fixed |
| F228 | [The recipes for Barman and pgBackRest could go live without archived rows](F228-s3-recovery-went-live-early.md) | Fixed |
| F229 | [In a cut, a report counted one site's parked backups as all](F229-report-counted-one-sites-parked.md) | Fixed |
| F230 | [A ruling by 0.6.0 can pass to another backup of its millisecond](F230-old-ruling-passes-to-a-namesake.md) | Fixed in 0.8.0 |
| F240 | [An erased trial of new paths failed a recovery](F240-erased-trial-failed-a-recovery.md) | Refused again since 0.8.0, on purpose |
| F241 | [`latest` rolled back only one job's part of a `--path`](F241-rollback-of-part-of-a-path.md) | Fixed |
| F242 | [`--delete` emptied a locked folder in a place that was no copy of the backup](F242-locked-folder-counted-as-one-file.md) | Fixed |
| F243 | [The timer stood down for a path inside a folder that the job left out](F243-timer-path-in-a-cache.md) | Fixed |
| F244 | [A mount kept a reinstated backup as erased](F244-mount-kept-a-backup-erased.md) | Fixed |
| F245 | [A folder that a redaction had emptied kept its changed mode at a rollback](F245-emptied-folder-kept-its-mode.md) | Fixed |
| F246 | [`recover` called a bucket back with one object](F246-bucket-recovered-as-one-object.md) | Fixed |
| F247 | [`recover --restart --only` exited 0 and left wrong owners](F247-restart-left-wrong-owners.md) | Fixed |
| F248 | [A dry run did not list a hard link that the rollback parts](F248-dry-run-hid-a-parted-link.md) | Fixed |
| F249 | [A rollback failed on an unchanged symbolic link in an immutable folder](F249-unchanged-symlink-was-replaced.md) | Fixed |
| F250 | [A default ACL on the destination stopped an ordinary user's restore](F250-default-acl-stopped-a-restore.md) | Fixed |
| F251 | [An agent kept the time zone in which it started](F251-agent-kept-its-first-zone.md) | Fixed |
| F252 | [`errors.Is` finds no kind in the error of a cancelled call](F252-cancelled-calls-lack-a-kind.md) | Fixed in 0.8.0 |
| F260 | [A replacement took silent nodes to have their key shards](F260-unheard-node-vouched-for-keys.md) | Fixed |
| F261 | [An `accept-old` on old disks stood in for silent nodes](F261-old-accept-old-stood-in-for-marks.md) | Fixed |
| F262 | [A replacement undid a revocation that the old site had taken alone](F262-replacement-undid-a-lone-revocation.md) | Fixed |
| F263 | [A reading that timed out was called a possible loss](F263-slow-reading-advised-accept-loss.md) | Fixed |
| F264 | [An erasure slipped through before the first look for a second cluster](F264-erasure-before-the-first-look-for-a-rival.md) | Fixed |
| F265 | [Status pointed to a fresh start while nodes with the log were down](F265-status-pointed-to-a-fresh-start.md) | Fixed |
| F266 | [A cell whose cleanup cycle was ahead of its site's was never swept](F266-cell-ahead-of-its-sites-cleanup.md) | Fixed |
| F267 | [A replaced site that had missed an upgrade kept erased keys](F267-replaced-site-missed-an-upgrade.md) | Fixed |
| F268 | [Both cells 0 can be replaced in a crosswise cut](F268-both-cells-zero-replaced-in-a-crosswise-cut.md) | Fixed in 0.8.0, but for a known limit |
| F280 | [A repeat of `--once` waited for its site's whole refill](F280-repeat-waited-for-the-whole-refill.md) | Fixed |
| F300 | [A hold was dropped when it met a history with many more changes](F300-hold-lost-behind-many-changes.md) | Fixed |
| F301 | [`cell add` split a source whose first backup was running or parked](F301-cell-add-splits-a-new-source.md) | Fixed |
| F302 | [A dump's lost key stopped the recovery of its source's files](F302-lost-key-blocks-another-recovery.md) | Fixed |
| F303 | [A second backup in an added cell fails a source's running first one](F303-split-source-fails-its-first-backup.md) | Open |
| G1 | [A put was judged by its bucket as that was at the start](G1-put-judged-by-old-bucket.md) | Fixed |
| G2 | [A multipart upload did not end with its commit](G2-upload-ends-twice.md) | Fixed |
| G3 | [A legal hold was placed after the commit](G3-hold-after-the-commit.md) | Fixed |
| G4 | [A repeat got 200 from one site's state](G4-repeat-answered-by-one-site.md) | Fixed |
| G5 | [A listing changed a key with a control character](G5-listing-names-another-key.md) | Fixed |
| G6 | [Arguments and conditions that nothing read were accepted](G6-unread-arguments-and-conditions.md) | Fixed |
| G7 | [A body with a wrong or missing checksum or signature was stored](G7-unchecked-end-of-body.md) | Fixed |
| G8 | [Doubt about one key made others unreadable](G8-doubt-spreads-to-other-keys.md) | Fixed |
| G9 | [Right S3 requests were refused, and a refusal never arrived](G9-right-requests-refused.md) | Fixed |
| G10 | [Two Barman clients stored one WAL name, and both exited 0](G10-two-barman-clients.md) | Fixed |
| H1 | [An earlier release, or another officer's hold, ended a hold that was taken in a cut](H1-holds-known-by-name.md) | Fixed |
| H2 | [Old disks dropped a hold that one site had taken, and the backup expired](H2-old-disks-drop-a-lone-hold.md) | Fixed |
| H3 | [An officer approved the requests of an administrator whom she had made](H3-officer-approves-her-own-administrator.md) | Fixed |
| H4 | [Old disks switched the approvals off](H4-old-disks-switch-approvals-off.md) | Fixed |
| H5 | [An administrator alone read parked backups, and any source while a site was away](H5-administrator-reads-alone.md) | Fixed in 0.8.0, but for a known limit |
| H6 | [A revoked machine's parked backup was committed, and locked, with no officer](H6-revoked-machine-parks.md) | Fixed |
| H7 | [A revocation exited 9 although its lasting copy could not be written](H7-revocation-with-full-state-folders.md) | Fixed |
| H8 | [Many holds that one site took alone blocked all holds and releases on sources](H8-too-many-lone-holds.md) | Fixed |
| H9 | [In a cut an officer could name a hold `s3-legal-hold`, and an S3 key could then lift it](H9-s3-name-taken-alone.md) | Fixed |
| H10 | [A credential that one site had revoked could change a case at the other](H10-revoked-credential-changes-a-case.md) | Fixed |
| H11 | [A site that was known to be old listed a revoked credential as enrolled](H11-old-site-lists-credentials.md) | Fixed |
| H12 | [A job's short `keep` that was approved for scratch files served for any](H12-approved-keep-serves-any-paths.md) | Fixed |
| I1 | [A PostgreSQL recovery went live before a failover](I1-recovery-goes-live-before-a-failover.md) | Fixed |
| I2 | [The QEMU recipe saved zeros for data, and could kill the machine](I2-qemu-recipe-saves-zeros.md) | Fixed |
| I3 | [The QEMU recipe saved a disk that the machine had left](I3-disk-no-longer-in-use.md) | Fixed: see N37 |
| I3a | [A clone behind a local forwarder gets the other disk's bytes](I3a-clone-behind-a-forwarder.md) | Fixed |
| I4 | [A nested subvolume was saved as empty](I4-subvolume-saved-as-empty.md) | Fixed |
| I4a | [A received btrfs snapshot is saved without a nested subvolume, and nothing is said](I4a-received-snapshot-hides-a-subvolume.md) | Fixed |
| I5 | [The agent stopped the timer for paths that no job saved](I5-timer-stops-for-unsaved-paths.md) | Fixed |
| I6 | [An image or a stream was saved torn, with exit 0](I6-image-or-stream-saved-torn.md) | Fixed |
| I6a | [A file on a command's standard input is saved cut short](I6a-file-on-a-commands-input-is-saved-cut.md) | Fixed |
| I7 | [A recovery overwrote a source that was back in use](I7-recovery-overwrites-a-source-in-use.md) | Fixed |
| I8 | [Files counted as unchanged, or as found, without proof](I8-unchanged-without-proof.md) | Partly fixed: see C80a |
| I9 | [The flag on wrong images was dropped or hidden](I9-flags-on-images-dropped.md) | Fixed |
| I9a | [The flag on wrong images is lost if the next night is parked at the other site](I9a-parked-flag-is-lost.md) | Fixed |
| I10 | [A preallocated file lost its hard link, and `diff` called it changed](I10-preallocated-file-cut-differently.md) | Fixed |
| I11 | [A job saved the machine's private key through a link](I11-job-saves-the-key-through-a-link.md) | Fixed |
| I12 | [A job that had stopped was hidden, and a copy of `latest` mixed two backups](I12-silent-jobs-and-a-moving-latest.md) | Fixed |
| I13 | [`job set` took mistakes, and a hang-up failed a dump under `nohup`](I13-bad-jobs-and-nohup.md) | Partly fixed: see C48 |
| I14 | [One early run moved a machine's start for good](I14-early-run-moves-the-start.md) | Fixed |
| J1 | [A ruling on one backup counted for all of the same millisecond](J1-ruling-knew-a-backup-by-date.md) | Fixed |
| J2 | [Files that the officer had ruled out were destroyed](J2-ruled-out-files-were-redacted.md) | Fixed |
| J3 | [A restore sent bytes after the erasure, and a rollback stopped halfway](J3-bytes-left-after-an-erasure.md) | Fixed |
| J3a | [A delete that is pipelined behind a download of its key loses both answers](J3a-pipelined-delete-loses-a-download.md) | Fixed |
| J4 | [A backup copied other sources through a mount of backups](J4-backup-walked-into-a-mount.md) | Fixed |
| J5 | [A case closed over the patient's data](J5-case-closed-without-proof.md) | Fixed |
| J6 | [A redaction gave another file's ACL to somebody else](J6-redaction-dropped-an-account.md) | Fixed |
| J7 | [Cases missed a backup that had been parked](J7-cases-missed-parked-backups.md) | Fixed |
| J8 | [Erased bytes outstayed the receipt's date, and some key shards stay](J8-erased-bytes-outstayed-the-receipt.md) | Partly fixed; the rest is a known limit |
| J9 | [Erasing a delete marker brought the deleted object back](J9-erasure-uncovered-a-deleted-object.md) | Fixed |
| N31 | [One source's crowd of large backups slows other sources](N31-crowd-slows-other-sources.md) | Partly fixed |
| N60 | [A source that saves two things in turn reads all its files each time](N60-two-jobs-read-everything.md) | Fixed in 0.8.0 |
| N77b | [`release --source` exited 4 although it had released the hold](N77b-release-called-a-mistake.md) | Fixed |
| N78 | [A node that freezes again and again stalls backups](N78-node-freezes-again-and-again.md) | Partly fixed |
| N78a | [An entry node that only clients could reach held up its backups](N78a-cut-off-entry-node-held-backups.md) | Partly fixed |
| Q1 | [A repeat of `--once` exited 0 and extended no lock](Q1-repeat-extended-nothing.md) | Fixed |
| Q2 | [Policies expired backups that were saved once](Q2-policy-expired-names-saved-once.md) | Fixed |
| Q3 | [One site took two contents under a name, if either was parked](Q3-two-contents-beside-a-parked-name.md) | Fixed |
| Q4 | [A parked WAL segment was said not to exist](Q4-error-taken-for-absence.md) | Fixed |
| Q5 | [The start of a parked backup's ID erased a saved one](Q5-prefix-erased-another-backup.md) | Fixed |
| Q6 | [`cell replace` lost a parked backup without `--accept-loss`](Q6-cell-replace-dropped-a-parked-backup.md) | Fixed |
| Q7 | [`recover` and the report left out a source that was only parked](Q7-parked-source-was-left-out.md) | Fixed |
| Q8 | [A parked backup that did not fit held up others, and leaked key slots](Q8-one-parked-backup-held-up-others.md) | Fixed |
| Q9 | [Giving up second copies took an unchanged source over its quota](Q9-second-copies-filled-a-quota.md) | Fixed |
| Q10 | [A quota did not count what the other site had parked](Q10-quota-missed-the-twins-parked-bytes.md) | Fixed |
| V1 | [A backup was acknowledged with its key at one site only](V1-acknowledged-without-its-key.md) | Fixed |
| V2 | [A test of old disks failed now and then](V2-test-raced-a-timer.md) | Fixed |
| V3 | [A replacement shut out the last good copy of a rotten pack](V3-replacement-dropped-the-last-good-copy.md) | Fixed |
| V4 | [A cell could start without a lock that only its silent nodes had marked](V4-marks-need-not-overlap.md) | Fixed |
| V5 | [A restarted site was taken for old because of a hold or revocation made in a cut](V5-lone-changes-made-a-site-old.md) | Fixed |
| V6 | [A site that refilled with three nodes down filled up for good](V6-narrowed-refill-never-finished.md) | Fixed |
| V7 | [Status said that backups work while none could, or while dumps and images failed](V7-writable-while-backups-fail.md) | Fixed |
| V9 | [The manual promised backups with any six of twelve nodes down](V9-manual-promised-six-of-twelve.md) | Fixed |
| V10 | [Some faults stall backups for longer than the two seconds that are promised](V10-backups-stall-past-two-seconds.md) | Fixed |
| V12 | [In an outage the dashboard and the report left out holds and parked backups](V12-dashboard-says-none-in-an-outage.md) | Fixed |
| Y2 | [Whoever had copied the secrets file kept their access for ever](Y2-master-secret-cannot-be-changed.md) | Fixed in 0.8.0 |
| Y3 | [Without a quota, one machine can fill the cluster with locked data](Y3-no-default-quota.md) | Partly fixed in 0.8.0 |
| Y9 | [A wide pack that both logs had forgotten was recorded as 4+2](Y9-forgotten-wide-pack-recorded-narrow.md) | Fixed |
| Y11 | [A parked backup was listed after another source's newer one](Y11-parked-row-after-a-newer-one.md) | Fixed |
| Y13 | [An exit 6 did not name its backup](Y13-exit-6-named-no-backup.md) | Fixed |
| Y18 | [A backup of many large attributes took over 400 MB](Y18-attributes-outran-the-collector.md) | Fixed |
| C80a | [A file that keeps moving unwatched can be missed with exit 0](C80a-moves-that-cannot-be-watched.md) | A known limit |
| F320 | [A hold on a source was taken for a repeat of one that had been released](F320-repeated-lone-hold-was-released.md) | Fixed |
| F321 | [An overdue case was called retained while a parked backup held its paths](F321-retained-over-a-parked-backup.md) | Fixed |
| F322 | [Two full backups in a row took the quick job's habit, and missed an attack](F322-full-backup-took-the-quick-habit.md) | Fixed in 0.8.0 |
| F323 | [Two jobs that left out different folders raised an alarm](F323-two-excludes-raised-an-alarm.md) | Fixed in 0.8.0 |
| F324 | [`last-normal` was a quick backup if the quick job saw the attack first](F324-quick-job-saw-the-attack-first.md) | Fixed in 0.8.0 |
| F325 | [Two alarms for files that came back hid all later ones](F325-habit-of-returns-never-lapsed.md) | Fixed |
| F326 | [A hold that old machines take alone holds an earlier erasure back](F326-later-hold-held-an-erasure-back.md) | A known limit |
| F340 | [`recover` advised a repeat that could not help](F340-repeat-advised-for-a-lost-key.md) | Fixed |
| F341 | [An S3 folder marker replaced the folder that it stood for](F341-folder-marker-replaced-a-folder.md) | Fixed |
| F342 | [`recover` called a source back with one of its `--once` files](F342-once-names-recovered-as-one.md) | Fixed |
| F343 | [`recover` called a pattern's objects back with one](F343-pattern-recovered-one-object.md) | Fixed |
| F344 | [A repeated recovery took a newer backup once its own was redacted](F344-repeat-took-a-newer-backup.md) | Fixed |
| F345 | [`--path /app` rolled back only one job's part of `app`](F345-path-with-a-slash-passed-the-check.md) | Fixed |
| F346 | [A job saved the secret folders under another name](F346-job-came-upon-the-secrets.md) | Fixed |
| F347 | [`recover` took a quick backup, and said nothing of the full one](F347-recovery-silent-on-a-quick-backup.md) | Fixed |
| F348 | [One locked WAL segment stopped every recovery of PostgreSQL](F348-locked-segment-stopped-recoveries.md) | Fixed |
| F349 | [The recipe's policy expired the base backup that follows a failover](F349-base-backup-after-a-failover-expired.md) | Fixed |
| F350 | [A drill on another cluster passed for the recovery](F350-drill-passed-for-the-recovery.md) | Fixed |
| F351 | [A job saved a unit's credentials through a bind mount](F351-job-saved-a-units-credentials.md) | Fixed |
| F352 | [The note on a quick backup was missing in two cases](F352-no-note-on-some-quick-backups.md) | Fixed |
| F353 | [A recovery overlooked names that only a repeat had saved with `--once`](F353-repeat-of-once-did-not-count.md) | Fixed in 0.8.0 |
| F354 | [A refused completion named a wrong quota](F354-refusal-named-a-wrong-quota.md) | Fixed |
| F355 | [A series' own sums brought back a retired mount](F355-sums-brought-back-a-retired-mount.md) | Fixed |
| F356 | [`recover` advised a plain repeat for a step that it had refused](F356-repeat-advised-for-a-refused-step.md) | Fixed |
| F357 | [A job that was mended during a failing run waited five minutes](F357-job-mended-during-its-run-waited.md) | Fixed |
| F358 | [Two jobs hand a retired mount back and forth](F358-jobs-hand-a-retired-mount-back.md) | Fixed in 0.8.0 |
| F360 | [A site was replaced through one on old machine images](F360-replaced-through-an-old-survivor.md) | Fixed in 0.8.0 |
| F361 | [A backup that was parked on old disks went before older ones](F361-parked-before-forgotten-backups.md) | Fixed |
| F362 | [A twin's refusal passed for silence](F362-twins-refusal-passed-for-silence.md) | Fixed |
| F380 | [A backup that was parked at a site out of reach was said not to exist](F380-parked-out-of-reach-exits-4.md) | Fixed |
| F381 | [A repeat of `--once` could exit 5 after it had extended the keep or the lock](F381-repeat-exits-5-after-a-change.md) | Fixed |
| F382 | [Under a slow clock, the newest request for approval gave way to the next](F382-newest-request-gave-way.md) | Fixed |
| F383 | [In a cut, a working site with one rotten pack could be replaced](F383-rotten-pack-made-a-site-lost.md) | Fixed |
| F384 | [`upgrade finish` exited 0 while every node ran the old release](F384-upgrade-finished-before-it-began.md) | Fixed |
| F386 | [While the sites' clocks were over a day apart, a grant at the second site failed or came to nothing](F386-grant-under-differing-clocks.md) | Fixed |
| F400 | [`site replace --accept-loss` in a cut left no `accept-loss` in the audit trail](F400-accept-loss-not-audited.md) | Fixed |
| F401 | [`credential resume` revived the approvals that a suspension had ended](F401-resume-revives-approvals.md) | Fixed |
| F402 | [An approval that was granted under fast clocks outlived its 7 days](F402-approval-outlives-its-week.md) | Fixed |
| F403 | [A mended job was not tried at once](F403-mended-job-not-tried-at-once.md) | Fixed |
| F404 | [An archive's hold outlasts its retirement](F404-hold-outlasts-a-retirement.md) | Fixed |
| F410 | [A shard that was wiped is reported damaged after a power cut](F410-wiped-shard-reported-damaged.md) | Fixed |
| F411 | [A job that runs just after another has no last normal backup](F411-no-last-normal-backup.md) | Fixed for policies with periods |
| F412 | [A central job that is also run by hand counts as two](F412-one-name-two-jobs.md) | Fixed |
| F413 | [A restore waits for other programs' writes](F413-restore-waits-for-other-writes.md) | Open |
| F414 | [Backups of one Windows path do not expire before `upgrade finish`](F414-one-windows-path-does-not-expire.md) | Open |
| F415 | [Cell 0 took minutes to start, and `status` said that it had no leader](F415-slow-start-of-cell-0.md) | Fixed |
| F330 | [After a large new exclude, a policy expired the last good backup](F330-new-exclude-let-the-last-good-backup-expire.md) | Fixed |
| F331 | [A guess at what other jobs had seen hid an attack, and raised false alarms](F331-share-between-full-backups-was-a-guess.md) | Fixed |
| F332 | [A nightly job took the habit of a weekly one, and missed an attack](F332-nightly-job-took-a-weekly-habit.md) | Fixed in 0.8.0 |
| F370 | [After a crosswise cut, a client moved to the other cluster](F370-a-client-moved-to-the-second-cluster.md) | Fixed in 0.8.0 |
| F371 | [A recovery that chose nothing bound its plan to the wrong cluster](F371-a-try-that-chose-nothing-bound-the-journal.md) | Fixed |
| F372 | [A request made under a leader of 0.6.0 gave way first](F372-an-old-leaders-request-gave-way-first.md) | Fixed |
| F65 | [An erasure that had queued was refused for a hold on another source](F65-queued-erasure-refused-for-a-new-hold.md) | Fixed |
| F333 | [Busy files in a btrfs snapshot are old, and of different moments](F333-busy-files-in-a-btrfs-snapshot.md) | Fixed in 0.8.0 |
| F334 | [A snapshot lacked a tmpfs, and the backup exited 0](F334-tmpfs-under-a-snapshot.md) | Fixed |
| F335 | [Pages that are rewritten whole cost more than their fragments](F335-rewritten-pages-cost-whole-chunks.md) | Open |
| F336 | [A complete job ran in place of the nightly one, and a policy expired every good backup](F336-complete-job-in-place-of-the-nightly-one.md) | Fixed in 0.8.0 |
| F66 | [A site that was just starting listed a backup that it had as copying](F66-starting-cellmates-made-a-backup-copying.md) | Fixed |

## Found in 0.5.0

| ID | Bug | State |
| --- | --- | --- |
| O1 | [A delete of an object passed a put that was pending](O1-delete-passes-a-pending-put.md) | Fixed before any release |
| | [The scripts of earlier bugs, against these fixes](scripts-of-0.5.0.md) | |
| W6 | [A repeated recovery rolled back a server that lacked one path](W6-recover-rolled-back-new-work.md) | Fixed |
| W7 | [One recovery plan chose different backups on different machines](W7-plan-time-without-offset.md) | Fixed |
| N17b | [Pebble panicked when a disk lost power](N17b-pebble-panicked-on-a-failing-disk.md) | Fixed |
| N17a | [A late command gave shards to nodes that had left](N17a-late-command-named-departed-nodes.md) | Fixed |
| N5 | [A backup took another program's write error](N5-backup-took-a-write-error.md) | Fixed |
| N21 | [One silent name server stopped every command](N21-silent-name-server.md) | Fixed |
| N24 | [Mixed releases blamed the credential](N24-mixed-releases.md) | Fixed |
| W1 | [A policy expired the only backup of a second path](W1-one-series-for-a-source.md) | Fixed |
| W2 | [A node that kept no mark served erased backups](W2-no-mark-kept.md) | Fixed |
| N16a | [Backups that a site had lost the shards of were listed as `committed`](N16a-committed-rows-did-not-restore.md) | Fixed |
| N16b | [A key shard was left on a seventh node](N16b-surplus-key-shard.md) | Fixed |
| N16c | [One removal was in the audit trail twice](N16c-removal-audited-twice.md) | Fixed |
| N11 | [A machine took an erased backup for `latest`, though it had been told of a later one](N11-client-forgot-its-commit.md) | Fixed |
| N1 | [Backups that were saved on bare mount points were lost](N1-bare-mount-points.md) | Fixed |
| N2 | [A piped dump that died was committed](N2-failed-pipe-is-committed.md) | Fixed |
| N2a | [A file on standard input was committed though it was cut short](N2a-changed-file-on-standard-input.md) | Fixed |
| W11 | [Immutable and append-only flags were lost without a word](W11-chattr-flags.md) | Fixed |
| N12 | [A rollback guessed which mounts were masks, and lost or blank mounts went unnoticed](N12-rollback-guessed-at-mounts.md) | Fixed |
| N12a | [A rollback wiped another stick under the same device name](N12a-device-name-taken-for-a-volume.md) | Fixed |
| N12b | [A rollback onto a blank disk could not be resumed](N12b-blank-disk-could-not-resume.md) | Fixed |
| N15a | [A restore lost metadata, or gave files to the wrong user, with exit 0](N15a-metadata-lost-with-exit-0.md) | Fixed |
| N18 | [The report, the dashboard and `status` misled](N18-reports-misled.md) | Fixed |
| N13 | [A share's stale times kept old bytes for good, and a long write was saved torn](N13-unproved-files-were-not-read.md) | Fixed |
| N34a | [An edit of an unmounted disk waited for its turn](N34a-edit-of-an-unmounted-disk.md) | Partly fixed: see I8 |
| N34b | [`diff` called two equal images modified](N34b-diff-of-recut-images.md) | Fixed |
| N34c | [A mount that ended in a crash was noted as clean](N34c-crash-noted-as-clean.md) | Fixed |
| N36 | [A forbidden change was reported as in doubt](N36-forbidden-change-in-doubt.md) | Fixed |
| N38 | [A full quota hid a clash under `--once`](N38-full-quota-hides-a-clash.md) | Fixed |
| N37 | [A disk's bitmap was applied to its clone's backup](N37-bitmap-of-a-clone.md) | Fixed in 0.8.0 |
| N39 | [A site took part in a backup before it had the other's hold](N39-change-before-the-hold-arrives.md) | Fixed |
| N53 | [A hold was said to stand while its release was in doubt](N53-hold-repeated-beside-its-release.md) | Fixed |
| N71 | [A site that never stopped was called behind](N71-running-site-called-behind.md) | Fixed |
| N40 | [One site showed an object that the other then lacked](N40-object-shown-then-missing.md) | Fixed |
| N50 | [A form that was copied in the same tick makes a neighbour a lookalike](N50-form-copied-in-one-tick.md) | A limit. Its order and wording are fixed |
| N34d | [Three gaps in snapshots and bitmaps passed with exit 0](N34d-gaps-in-snapshots-and-bitmaps.md) | Fixed |
| N6 | [A case closed while backups of a snapshot held its file](N6-case-closes-over-snapshots.md) | Fixed |
| N7 | [A backup expired seconds after a cut in which its hold was refused](N7-expiry-after-a-cut.md) | Fixed |
| N8 | [Disks that returned with a legal hold destroyed the last copy](N8-hold-lost-when-histories-meet.md) | Fixed |
| N9 | [A held-back backup was called safe, and disk swaps lost its key](N9-held-back-called-safe.md) | Fixed |
| N10 | [`reinstate` brought back a file of a closed case](N10-reinstate-leaves-case-closed.md) | Fixed |
| N3 | [A clone's WAL replaced the real server's](N3-wal-from-a-clone.md) | Fixed |
| N4 | [A gap in the WAL passed for its end](N4-wal-gap-ends-recovery.md) | Fixed |
| N20 | [The recipe's base backup failed on a busy server](N20-base-backup-of-busy-server.md) | Fixed |
| N22 | [A restore failed on another file's write error](N22-restore-failed-on-anothers-error.md) | Fixed |
| N23 | [A swap file came back with holes](N23-swap-file-got-holes.md) | Fixed |
| N19 | [A quota stopped a source at 20,000 backups](N19-quota-counted-backups.md) | Fixed |
| N28a | [Scarce room goes to packs that still have parity](N28a-scarce-room-misspent.md) | Fixed |
| N29a | [A refill over a thin link slows small backups over threefold](N29a-refill-slows-small-backups.md) | Fixed |
| P90 | [A wholly scattered restore from spinning disks misses the hour](P90-scattered-restore-misses-the-hour.md) | Partly fixed |

## Old, empty and mistaken disks

| ID | Bug | State |
| --- | --- | --- |
| D1 | [A decision was matched to an intent by its number](D1-decision-by-number.md) | Fixed |
| D1 | [Nothing stood behind the protocol when it removed a locked backup](D1-last-guard-for-locks.md) | Fixed |
| D2 | [One node that kept running vouched for a cell that had lost part of its log](D2-running-node-vouched.md) | Fixed |
| D3 | [A node with a history that its cell had given up was let back in](D3-abandoned-history.md) | Fixed |
| D4 | [Two cells whose disks were not mounted started afresh](D4-empty-cells-start-afresh.md) | Fixed |
| D5 | [A start on old data destroyed the keys of later backups](D5-old-data-destroys-keys.md) | Fixed |
| D6 | [Starting a running node again zeroed part of its log](D6-second-start-corrupts-log.md) | Fixed |
| D7 | [The previous release started on upgraded folders](D7-old-release-on-new-folders.md) | Fixed |
| D8 | [A replacement shut out the only whole copy](D8-replace-drops-last-copy.md) | Fixed |
| D9 | [An empty twin opened a site that its marks had closed](D9-empty-twin-opens-old-site.md) | Fixed |
| D10 | [A replaced site that still ran restored erased backups](D10-replaced-site-restores-erased.md) | Fixed |
| D11 | [A site alone on old disks gave an old `latest`, short listings and exit 4](D11-old-site-gives-stale-answers.md) | Fixed |
| D12 | [A site that lost nothing called itself an unfinished copy](D12-dead-packs-made-an-unfinished-copy.md) | Fixed |
| D13 | [A cell that was half added stopped cleanup and `site replace` for good](D13-half-added-cell.md) | Fixed |
| D14 | [One backup with a long history kept its home from ever catching up](D14-long-history.md) | Fixed |
| D15 | [A forced start that was begun could be neither finished nor given up](D15-half-forced-start.md) | Fixed |
| D16 | [An erasure was acknowledged while running nodes held its key](D16-erasure-acknowledged-before-wipe.md) | Fixed |
| D17 | [A home that was alone said "no backup was made" of one that was committed](D17-commit-denied-by-old-home.md) | Fixed |
| D18 | [A site that was catching up listed as `committed` what it could not restore](D18-site-lists-what-it-has-not-copied.md) | Fixed |
| D19 | [A cell with exactly three replaced voters never started from old disks](D19-three-replaced-voters.md) | Fixed |
| D20 | [A current learner kept a lone site from electing a leader](D20-current-learner.md) | Fixed |
| D21 | [A second cluster, or a second cell, took over folders in use](D21-folders-taken-over.md) | Fixed |
| D22 | [A client that lost its cache could not find replaced sites](D22-lost-cache-strands-client.md) | Fixed |
| D23 | [Commands failed at random while a new cell waited for a host](D23-waiting-cell-fails-commands.md) | Fixed |
| D24 | [A running restore was told that its live backup had been erased](D24-running-restore-called-erased.md) | Fixed |
| D25 | [`audit verify` took old disks for tampering](D25-old-disks-called-tampering.md) | Fixed |
| D26 | [A redaction could be confirmed while the twin had lost the copy's key](D26-redacted-copy-key-at-one-site.md) | Fixed |
| D27 | [A replaced site that still ran denied the backups made since](D27-replaced-site-denies-new-backups.md) | Fixed |
| D28 | [A lock or hold that 0.4.0 had left at one site stayed there](D28-one-sided-changes-outlived-upgrade.md) | Fixed |
| D29 | [Disks that returned with another try of a removal spoilt its receipt, or brought a cancelled copy back](D29-two-tries-of-one-removal.md) | Fixed |
| D30 | [A running cell never learnt that its twin had got ahead of it](D30-twin-ahead-of-running-cell.md) | Fixed |
| D31 | [A backup that returned to a site lacked the chunks that cleanup had taken there](D31-returned-backup-lacks-chunks.md) | Fixed |
| D32 | [Repairs on the wrong disks lost old backups](D32-repairs-on-the-wrong-disks.md) | Fixed |
| D33 | [A cell that was made again dropped shards that its twin could not give](D33-rebuilt-cell-dropped-last-shards.md) | Fixed |
| D34 | [Unfinished removals could keep the leader from all later intents](D34-removals-starve-other-intents.md) | Fixed |
| D35 | [A cell kept a map that its lost cell 0 had never passed on](D35-stray-map-outlives-cell-0.md) | Fixed |
| D36 | [A client took the twin's unconfirmed removal for final](D36-unconfirmed-removal-taken-for-final.md) | Fixed |
| D37 | [A site with only its old configs was never found by a twin that had been replaced](D37-expired-site-never-found.md) | Fixed |
| D38 | [A node that 0.4.0 had let back in with another history kept it after the upgrade](D38-stray-state-outlived-upgrade.md) | Fixed |
| D39 | [A hold or release that 0.3.0 had half made took effect with no audit entry](D39-half-made-hold-not-audited.md) | Fixed |
| D40 | [A config without its `key_dir` left key shards behind](D40-key-dir-dropped.md) | Fixed |
| D41 | [The start after an upgrade destroyed the last copy of a backup that 0.4.0 had wrongly erased at its home](D41-upgrade-destroyed-last-copy.md) | Fixed |
| D42 | [After both sites went back, a returning map lifted a hold, and a returning case stayed at one site](D42-parted-maps-and-cases.md) | Fixed |
| D43 | [A lawful replacement was refused just after nodes had come back](D43-replace-refused-on-old-count.md) | Fixed |
| D44 | [Old disks that lacked only locks, holds or cases passed the marks](D44-marks-miss-locks.md) | Fixed |
| D45 | [`site accept-old` exited 5, and had opened some cells](D45-accept-old-acted-in-part.md) | Fixed |
| D46 | [A rebuilt cell's older disks passed the marks by their higher count of packs](D46-older-disks-counted-more-packs.md) | Fixed |
| D47 | [Disks of a history that had been given up passed the marks, and restored an erased backup](D47-given-up-history-passed-the-marks.md) | Fixed |
| D48 | [A twin's node with a longer log of an old history hid another's erasure](D48-longer-old-log-hid-a-witness.md) | Fixed |
| D49 | [A site that woke from suspension thought itself in touch with its twin](D49-suspended-site-thought-itself-in-touch.md) | Fixed |
| D50 | [A node's config brought back a removed policy, and backups expired](D50-config-brought-back-a-policy.md) | Fixed |
| D51 | [Given-up disks and an old copy of the present history passed the marks together](D51-two-histories-added-up.md) | Fixed |
| D52 | [A site's own whole disks were called short after one start without them](D52-own-disks-called-short.md) | Fixed |
| D53 | [Formats changed their meaning and kept their versions](D53-versions-not-raised.md) | Fixed |
| D54 | [A lock that was acknowledged as the link failed was never marked](D54-lock-acknowledged-unmarked.md) | Fixed |
| D55 | [Beside a twin that had restarted, an old site listed a backup without its lock](D55-restarted-twin-vouched-for-no-lock.md) | Fixed |
| D56 | [A passing error at a start let repair destroy a node's pieces of a missing chunk](D56-repair-beside-an-unread-file.md) | Fixed |
| D57 | [Packs that a cell had copied raised no mark, so a replacement dropped their last copies](D57-copied-packs-raised-no-mark.md) | Fixed |
| D58 | [A restarted node that had missed a lock's marking let a rival life pass for current](D58-unmarked-node-trusted-a-rival.md) | Fixed |
| D59 | [After a rebuild on emptied machines, a cell's older disks pass for whole](D59-older-disks-outcount-new-marks.md) | Fixed |
| D60 | [A node that had stopped for good started again](D60-retired-node-started-again.md) | Fixed |
| D61 | [Read errors that passed added up to rot, and a compaction destroyed sound shards](D61-passing-errors-added-up.md) | Fixed |
| D62 | [Data disks of an abandoned history pass the marks, and hide a lock](D62-abandoned-data-passes-the-marks.md) | Fixed |
| D63 | [A config from an abandoned history undid `node replace`](D63-config-undid-a-replacement.md) | Fixed |
| D65 | [A state disk that was mounted under a running node lost its marks](D65-late-mount-lost-its-marks.md) | Fixed |
| D66 | [A state disk that was mounted under a running node went unnoticed if its mark was equal, or it had none](D66-mount-with-an-equal-mark.md) | Fixed |
| D67 | [A twin that lacks the same lock opens a site that its names have closed](D67-twin-opened-a-named-site.md) | Fixed |
| D68 | [A copied trail passes the marks before its records have come](D68-trail-passed-the-marks.md) | Fixed |
| D69 | [An abandoned twin opens a site that has a lock's trail entry but not its record](D69-abandoned-twin-ends-the-note.md) | Fixed |
| D70 | [A half-rebuilt twin opens a site on old disks](D70-half-rebuilt-twin-opens-a-site.md) | Fixed |
| D71 | [Data disks of an abandoned history outcount an erasure](D71-abandoned-disks-outcount-an-erasure.md) | Fixed |
| D72 | [Nodes that were removed during a commit took its key with them](D72-removed-nodes-took-a-key.md) | Fixed |
| D73 | [Replaced nodes took the only key of a backup that was held back](D73-replaced-nodes-took-a-held-key.md) | Fixed |
| D74 | [A loss of power takes the marks of the last second's backups](D74-power-takes-the-last-marks.md) | Fixed |
| D75 | [A case's entry came ahead of the case, and passed the marks](D75-entry-ahead-of-its-case.md) | Fixed |
| D76 | [A leaving node that restarted was dismissed with the only key of a backup that was held back](D76-restart-took-a-held-key.md) | Fixed |
| D77 | [A replaced site or cell took the only key of a backup that was held back](D77-replacement-took-a-held-key.md) | Fixed |
| D78 | [A redaction never ended once the twin had lost its copy's key](D78-copys-key-was-not-revealed.md) | Fixed |
| D79 | [Silent leaving nodes took the key of a small backup with them](D79-group-key-left-with-silent-nodes.md) | Fixed |
| D80 | [Nodes that were removed during a key's rewrite took its new shards with them](D80-rewritten-key-left-with-its-nodes.md) | Fixed |
| D81 | [Undecided erasures on abandoned disks made up for one that the marks name](D81-undecided-erasures-made-up-for-one.md) | Fixed |
| D82 | [Replacing another cell took the only chunks of a backup that was held back](D82-another-cell-took-held-chunks.md) | Fixed |
| D83 | [A cell did not tell of a backup that it held back while another cell was down](D83-unsettled-cell-told-nothing.md) | Fixed |
| D84 | [A reinstated backup stayed without its key at the other site](D84-reinstated-without-its-key.md) | Fixed |

## Two whole copies, and space

| ID | Bug | State |
| --- | --- | --- |
| S1 | [Compaction wrote files longer than the loader read](S1-segment-outgrew-its-reader.md) | Fixed |
| S2 | [Repair overwrote whole shards with partial ones](S2-repair-overwrote-pieces.md) | Fixed |
| S3 | [A backup was acknowledged while its older chunks were at one site](S3-saved-at-one-site.md) | Fixed |
| S4 | [Repair gave up dead chunks, and a later backup reused them](S4-given-up-chunks-reused.md) | Fixed |
| S5 | [A rebuilt site gave up on chunks, and was healthy](S5-rebuilt-site-lacked-data.md) | Fixed |
| S6 | [Backups were confirmed into a key file or log that had been removed](S6-removed-files-go-unnoticed.md) | Fixed |
| S7 | [Lost keys had no state](S7-lost-keys-had-no-state.md) | Fixed |
| S8 | [One lost chunk counted against a whole merged pack](S8-loss-was-a-bit-on-a-pack.md) | Fixed |
| S9 | [`check --read-data` called data under repair damaged](S9-check-called-repair-damage.md) | Fixed |
| S10 | [Erased chunks stayed on disk beside lost ones](S10-dead-bytes-beside-lost-chunks.md) | Fixed |
| S11 | [One upload that never took a checkpoint stopped cleanup](S11-upload-without-checkpoints.md) | Fixed |
| S12 | [A hung or interrupted backup kept erased data past the deadline](S12-uploads-kept-erased-data.md) | Fixed |
| S13 | [An erased chunk's ID stayed in the index's files](S13-erased-ids-in-the-index.md) | Fixed |
| S14 | [Chunks under repair counted as nothing](S14-chunks-under-repair-counted-as-nothing.md) | Fixed |
| S15 | [With different cells down at each site, a restore failed](S15-crossed-cells.md) | Fixed |
| S16 | [Chunks were stored twice for as long as a lock lasted](S16-chunks-stored-twice.md) | Partly fixed |
| S17 | [A bad sector in the table of places kept a node down](S17-bad-sector-in-places.md) | Fixed |
| S18 | [Dead nodes held up repair and cleanup for good](S18-silent-nodes-held-up-repair.md) | Fixed |
| S19 | [A shard was dropped just after it had got a place](S19-placed-shard-dropped.md) | Fixed |
| S20 | [Two lacks passed for healthy](S20-lacks-that-passed-for-healthy.md) | Fixed |
| S21 | [The index's refill never ended beside a cell that was half added](S21-refill-beside-half-added-cell.md) | Fixed |
| S22 | [One pack could hold up a node's repairs for minutes](S22-pooling-slot-by-slot.md) | Fixed |
| S23 | [A node that was restarting itself lost a SIGTERM, and ran on](S23-restart-lost-a-stop.md) | Fixed |
| S24 | [Key slots that failed their reads were never repaired, and `status` said healthy](S24-unreadable-key-slots.md) | Fixed |
| S25 | [On a full cluster, repair took the room of redactions](S25-repair-takes-redactions-room.md) | Fixed |
| S26 | [A quota counted backups that had been erased or had expired as failed ones](S26-removed-backups-counted-as-failed.md) | Fixed |
| S27 | [`check --read-data` read only four of a key's six shards](S27-check-read-four-key-shards.md) | Fixed |
| S28 | [Segment files that failed to open were vouched for, and never repaired](S28-files-that-fail-to-open.md) | Fixed |
| S29 | [Key slots that failed their writes stopped all backups, and `status` said healthy](S29-unwritable-key-slots.md) | Fixed |
| S30 | [On a small full disk, `gc --wait` filled the rest and killed nodes](S30-gc-fills-a-small-disk.md) | Fixed |
| S31 | [One source at its quota blocked other sources' large backups](S31-one-quota-blocks-all-backups.md) | Fixed |
| S32 | [A backup with no recorded charge counted as its logical size, so the next passed the quota](S32-quota-undercounted-trees.md) | Fixed |
| S33 | [With three pieces and a silent node at each site, the sites never pooled them](S33-sites-waited-for-their-fourth-piece.md) | Fixed |
| S34 | [After a passing error at a start, sound shards stayed unreadable for ten minutes](S34-start-outlasted-its-error.md) | Fixed |
| S35 | [A source far under its quota could not back up while a cell of packs was down](S35-quota-needed-every-cell.md) | Fixed |
| S36 | [With very small chunks, a source could pass its quota](S36-bound-missed-tree-nodes.md) | Fixed |
| S37 | [`reinstate` could exit 0 while one site lacked the backup's key](S37-reinstated-key-dropped.md) | Fixed |
| S38 | [With small chunks, a source far under its quota still needs a cell that is down](S38-loose-bound-needs-the-cell.md) | Partly fixed; the rest is a known limit |
| S39 | [One failed `stat` had all of a file's shards rebuilt](S39-one-failed-stat.md) | Fixed |
| S40 | [A full cluster never took its dead space back by itself](S40-full-cell-kept-dead-space.md) | Fixed |
| S42 | [A site that lost its disks while the cluster was full never finished its copy](S42-full-site-never-rebuilt.md) | Fixed |
| S43 | [One host's outage left a cell full for good, with a quarter of its space free](S43-outage-left-cell-full.md) | Fixed |
| S44 | [`check --read-data` misses a lost key shard on a node that lags](S44-check-misses-shard-on-lagging-node.md) | Fixed |
| S45 | [`check --read-data` skips the key shards of a frozen node](S45-check-skips-frozen-node.md) | Fixed |
| S46 | [An emptied site in a full cluster stalled short of the end of its copy](S46-emptied-site-stalls.md) | Fixed |
| S47 | [An erased chunk stayed on the disks, in the copy that an expired backup had left](S47-expired-copy-outlasted-an-erasure.md) | Fixed |
| S48 | [Cleanup at the other site failed a stream that it had yet to hear of](S48-cleanup-before-the-join.md) | Fixed |
| S49 | [A flaky sector kept restarting the hour of a bad one in the same file](S49-flaky-sector-hid-a-bad-one.md) | Fixed |

## Locks, refusals, erasure, retention and listings

| ID | Bug | State |
| --- | --- | --- |
| L1 | [A late copy of a request acted after its answer](L1-late-copies.md) | Fixed |
| L2 | [Replacing a policy expired what both the old and the new one kept](L2-policy-swap.md) | Fixed |
| L3 | [A shrunk backup expired the only whole one](L3-shrunk-displaces-whole.md) | Fixed |
| L4 | [`erase PREFIX --source` erased another backup, or called an unfinished erasure complete](L4-prefix-with-source.md) | Fixed |
| L5 | [A case closed while its file could still be restored](L5-case-closes-over-a-file.md) | Fixed |
| L6 | [A case closed over a small backup that was running](L6-case-closes-over-small-backup.md) | Fixed |
| L7 | [Erased bytes came out after the acknowledgement](L7-bytes-after-erasure.md) | Fixed |
| L8 | [The client's clock shortened a lock given in months](L8-months-by-client-clock.md) | Fixed |
| L9 | [A waiting policy never started after a rebuild](L9-policy-waits-on-lost-log.md) | Fixed |
| L10 | [A policy's lock went to the wrong backup, or came an hour late](L10-policy-lock-misplaced-or-late.md) | Fixed |
| L11 | [A cut in mid-redaction split the listings, and a committed copy could vanish](L11-redaction-splits-listings.md) | Partly fixed; the rest is a known limit |
| L12 | [An uncommitted backup was listed, served as `latest`, and then vanished](L12-uncommitted-backup-listed.md) | Partly fixed; the rest is a known limit |
| L13 | [Holds on sources, cases and policies changed with no audit entry, or at one site only](L13-interrupted-changes.md) | Fixed |
| L14 | [Restores and expiries were missing from the trail after a site's loss](L14-trail-loses-restores.md) | Fixed |
| L15 | [Exit 8 was given for an erasure that was done](L15-denied-repeat.md) | Fixed |
| L16 | [Beside a redaction, `list` had both backups and `find` searched neither](L16-listing-beside-redaction.md) | Fixed |
| L17 | [`find` missed a backup of the very file or folder that was sought](L17-find-misses-the-top.md) | Fixed |
| L18 | [A restore returned an open case's files without naming the case](L18-restore-hides-open-case.md) | Fixed |
| L19 | [`--at DATE` lost the day's last hour where summer time starts at midnight](L19-day-cut-short.md) | Fixed |
| L20 | [A shorter lock exited 0](L20-shorter-lock-exits-0.md) | Fixed |
| L21 | [A redaction exited 3 for a hold that had been released](L21-redaction-refused-for-released-hold.md) | Fixed |
| L22 | [An emptied copy kept labels that named the patient](L22-emptied-copy-keeps-labels.md) | Fixed |
| L23 | [The shrunk mark was missed in a cell that 0.3.0 added](L23-shrunk-mark-after-upgrade.md) | Fixed |
| L24 | [Clocks that were slewed fast shortened locks and leases](L24-slewed-clocks.md) | Fixed |
| L25 | [A glob for sources matched nothing, and exited 0](L25-globs-match-nothing.md) | Fixed |
| L26 | [Redacting a symlink destroyed what it pointed to](L26-redaction-took-a-symlinks-target.md) | Fixed |
| L27 | [A case still closed over its file in four ways](L27-case-closes-in-four-more-ways.md) | Fixed |
| L28 | [The last whole backup before a shrunk one went before its 30 days](L28-whole-backup-goes-before-its-month.md) | Fixed |
| L29 | [The release of a hold that never stood could exit 0](L29-misspelt-release-exits-0.md) | Fixed |
| L30 | [A change to the map that was lost with its disks acted when they returned](L30-lost-map-change-returns.md) | Fixed |
| L31 | [A cancelled lock returns with the twin's disks](L31-cancelled-lock-returns.md) | A known limit |
| L32 | [A twin omitted a backup whose removal could still be undone](L32-twin-omits-unsettled-removal.md) | Fixed |
| L33 | [A change to a case that was lost with its disks acted when they returned](L33-lost-case-change-returns.md) | Fixed |
| L34 | [The trail recorded a change to the map that never acted](L34-trail-records-a-lost-change.md) | Fixed |
| L35 | [A restore was recorded twice just after a start](L35-restore-recorded-twice.md) | Fixed |
| L36 | [Closing a case fails a slow small backup of its sources](L36-closing-fails-slow-backup.md) | Partly fixed; the rest is a known limit |
| L37 | [A cell that began under wrong clocks kept their date for a week after they were put right](L37-new-cell-kept-a-wrong-calendar.md) | Fixed |
| L38 | [Under fast clocks, a short lock took the place of a policy's longer one](L38-short-lock-hid-a-policys.md) | Fixed |
| L39 | [Fast clocks ended a running backup whose parent was erased](L39-fast-clocks-ended-an-upload.md) | Fixed |
| L40 | [A site that had just caught up listed backups without the hold on their source](L40-caught-up-site-omits-source-hold.md) | Fixed |
| L41 | [With two catalog cells, `list` was out of order after one backup under a fast clock](L41-listing-out-of-order.md) | Fixed |
| L42 | [The twin lists a backup whose removal is in doubt, and cannot restore it](L42-row-in-doubt-does-not-restore.md) | A known limit |
| L43 | [Merging two maps dropped a policy's removal, and backups expired](L43-merge-dropped-a-policys-removal.md) | Fixed |
| L44 | [After both sites went back, a client listed policies and quotas from its cache](L44-client-listed-a-lost-map.md) | Fixed |
| L45 | [A repeated hold that exited 5 undid a later release](L45-repeated-hold-undid-a-release.md) | Fixed |
| L46 | [A case that two histories had closed could never be exported](L46-case-closed-twice-had-no-export.md) | Fixed |
| L47 | [A site on old images hides a hold on a source from a client that reaches a few nodes of the twin](L47-old-images-hide-a-sources-hold.md) | Fixed |
| L48 | [Images of a parted history hide a lock that the client can see at the twin](L48-parted-history-hides-a-lock.md) | Fixed |
| L49 | [Closing a case wiped nothing, so the chunks of its expired backups stayed on the disks](L49-closing-wiped-nothing.md) | Fixed |
| L50 | [After a merge had left over 64 policies, none could be set again](L50-too-many-policies-after-a-merge.md) | Fixed |
| L51 | [A late copy of `accept-old` covered a loss that had shown since](L51-late-accept-old.md) | Fixed |
| L52 | [`case redact` said that nothing had changed, after it had redacted backups](L52-case-redact-said-nothing-changed.md) | Fixed |
| L53 | [`case open` exited 5 for a case that was open](L53-open-case-said-not-open.md) | Fixed |
| L54 | [With several catalog cells, a backup that is dated ahead puts `list` out of order](L54-row-dated-ahead.md) | A known limit |
| L55 | [An erasure that was under way at the upgrade exited 1, though the backup was erased](L55-old-client-told-nothing-changed.md) | Fixed |
| L56 | [`gc --wait` could exit 0 while the twin still listed an expired backup](L56-gc-left-an-expired-row.md) | Fixed |
| L57 | [A config without the map's lineage stopped `policy list` and `quota list` at a lone site](L57-config-without-lineage-stopped-listings.md) | Fixed |
| L58 | [A site on old images hid a hold on a source that the other site's other cell had](L58-twins-other-cells-were-not-asked.md) | Fixed |
| L59 | [Maps near their limits merge into one that cannot be logged](L59-merged-map-too-large.md) | Partly fixed |
| L60 | [A read of key slots could use their file after it was closed](L60-slots-read-after-close.md) | Fixed |
| L61 | [Images of an abandoned history outcount the latest backup](L61-abandoned-images-outcount-latest.md) | Fixed |
| L62 | [A redacted top kept its attributes](L62-redacted-top-kept-its-attributes.md) | Fixed |
| L63 | [A case showed a damaged backup as due](L63-damaged-backup-shown-as-due.md) | Fixed |
| L64 | [A listing by label had neither a redacted backup nor its copy](L64-label-filter-dropped-a-redacted-backup.md) | Fixed |
| L65 | [A policy locked a period's second backup while its first was being redacted](L65-redaction-passed-a-lock-on.md) | Fixed |
| L66 | [A lock in the abandoned history skipped the check of a restarted site's listing](L66-abandoned-lock-skipped-the-check.md) | Fixed |
| L67 | [`latest` by a stream's name gave an abandoned backup](L67-by-name-gave-an-abandoned-backup.md) | Fixed |
| L68 | [A commit in flight at the cut turned off the check of `latest`](L68-commit-in-flight-skipped-the-check.md) | Fixed |

## The user's files

| ID | Bug | State |
| --- | --- | --- |
| C1 | [A rollback of /home deleted the rest of the machine](C1-destination-above-top.md) | Fixed |
| C2 | [A backup during one long write stayed wrong in every later one](C2-long-write-stays-stale.md) | Fixed |
| C3 | [A rollback removed files that the backup had left out](C3-delete-removed-what-was-left-out.md) | Fixed |
| C4 | [A backup saved an unfinished restore, and became the latest](C4-unfinished-restore-saved.md) | Fixed |
| C5 | [Two spellings were taken for two files, or one for another](C5-folded-case.md) | Fixed |
| C6 | [A restore without --overwrite replaced files](C6-replaced-without-overwrite.md) | Fixed |
| C7 | [A second restore emptied a running one](C7-second-restore-empties-first.md) | Fixed |
| C8 | [A rollback turned a link such as /lib into a folder](C8-link-replaced-by-folder.md) | Fixed |
| C9 | [Recover rolled back a source that was in use](C9-recover-rolled-back-live-source.md) | Fixed |
| C10 | [Recover let two sources into one folder](C10-recover-two-names-one-folder.md) | Fixed |
| C11 | [A resume put a half-fetched file over a good one](C11-resume-placed-unfinished-file.md) | Fixed |
| C12 | [Files that could not be read were called deleted](C12-unreadable-called-deleted.md) | Fixed |
| C13 | [On a volume with no change time, an edit that kept its time was never saved](C13-no-change-time.md) | Fixed |
| C14 | [Patterns left out files that they did not name](C14-patterns-drop-other-files.md) | Fixed |
| C15 | [A second PostgreSQL recovery stopped early](C15-second-recovery-stops-early.md) | Fixed |
| C16 | [Recover said that an empty volume had come back](C16-recover-called-empty-volume-back.md) | Fixed |
| C17 | [Recover took a pattern for a name](C17-recover-pattern-taken-as-name.md) | Fixed |
| C18 | [A missing mount went unnoticed](C18-missing-mount-unnoticed.md) | Fixed |
| C19 | [--delete exited 0 and deleted nothing](C19-delete-did-nothing.md) | Fixed |
| C20 | [One zero byte turned a file of patterns into nonsense](C20-zero-byte-in-exclude-file.md) | Fixed |
| C21 | [A file that moved between mounts was missed](C21-move-between-mounts.md) | Fixed |
| C22 | [Hard links came back as separate files](C22-hard-links-split.md) | Fixed |
| C23 | [--tar lacked mount points, and failed on large attributes](C23-tar-lacked-mount-points.md) | Fixed |
| C24 | [Credentials and key shards got into backups](C24-secrets-in-backups.md) | Fixed |
| C25 | [One sparse file stopped all backups](C25-huge-sparse-file.md) | Fixed |
| C26 | [Memory had no bound for extended attributes](C26-attributes-exhaust-memory.md) | Fixed |
| C27 | [A named path pulled in the cache around it](C27-named-path-pulls-in-cache.md) | Fixed |
| C28 | [Diff called equal bytes modified](C28-diff-called-holes-modified.md) | Fixed |
| C29 | [SIGTERM and Close did not end what was waiting](C29-stop-ignored.md) | Fixed |
| C30 | [A restore into FUSE synced only 64 files](C30-fuse-never-synced.md) | Fixed |
| C31 | [A rollback deleted what had lain behind a link](C31-link-saved-as-folder.md) | Fixed |
| C32 | [A name came back with another file's bytes](C32-links-with-other-bytes.md) | Fixed |
| C33 | [A rollback left a newer ACL in place](C33-rollback-left-an-acl.md) | Fixed |
| C34 | [A dry run differed from the real run](C34-dry-run-differed.md) | Fixed |
| C35 | [A full disk passed for a refusal](C35-full-disk-taken-for-refusal.md) | Fixed |
| C36 | [A restored ACL could let in another account](C36-acl-numbers.md) | Fixed |
| C37 | [The package's units could cost a machine its backups](C37-timer-loses-nights.md) | Fixed |
| C38 | [A pattern such as ~mail/ left out an account's home](C38-tilde-pattern.md) | Fixed |
| C39 | [A restore of files with attributes could hang for good](C39-restore-hung-on-attributes.md) | Fixed |
| C40 | [A resume kept bytes that were not the backup's](C40-resume-kept-foreign-bytes.md) | Fixed |
| C41 | [A stopped restore lost what programs had written](C41-stopped-restore-lost-writes.md) | Fixed |
| C42 | [After a kill at its very end, the same restore is refused](C42-kill-after-last-rename.md) | Partly fixed; the rest is a known limit |
| C43 | [One of thousands of mounts could go missing unnoticed after a stream](C43-mounts-forgotten-after-stream.md) | Fixed |
| C44 | [A long file came back with another's bytes](C44-long-links-with-other-bytes.md) | Fixed |
| C45 | [A subvolume or a folder of hard links that was renamed during a backup was left out](C45-moved-subvolume-missed.md) | Fixed |
| C46 | [A resume after a kill in the final renames placed unchecked files](C46-resume-placed-unchecked-files.md) | Fixed |
| C47 | [A rollback reset the metadata of a folder that the backup had not read](C47-rollback-strips-unread-folder.md) | Fixed |
| C48 | [A lost terminal committed a cut-off dump](C48-hang-up-cuts-dump.md) | Partly fixed; the rest is a known limit |
| C49 | [A restored stream went to whichever account had its old number](C49-stream-owner-by-number.md) | Fixed |
| C50 | [An archive of some paths lacked the folders that lead to them](C50-tar-path-omits-folders.md) | Fixed |
| C51 | [An incremental backup parted two hard links](C51-older-link-comes-later.md) | Fixed |
| C52 | [A pattern with `[!...]` left out files that it did not name](C52-class-matches-slash.md) | Fixed |
| C53 | [`find --json` printed none of its matches after a failure](C53-json-rows-lost-on-failure.md) | Fixed |
| C54 | [Every later backup saved another file's bytes](C54-twin-taken-as-unchanged.md) | Fixed |
| C55 | [A file that moved on an overlay or between bind mounts was missed](C55-move-copies-on-one-device.md) | Fixed |
| C56 | [A new plan restored the backup that another plan had chosen days before](C56-recovery-takes-another-plans-choice.md) | Fixed |
| C57 | [A killed `restore --tar` left an archive that tar took for whole](C57-killed-tar-reads-as-whole.md) | Fixed |
| C58 | [The Go package went on reading a stream after `Backup` had returned](C58-read-outlives-backup.md) | Fixed |
| C59 | [`find '{/a,/b}'` matched nothing](C59-find-choice-with-a-slash.md) | Fixed |
| C60 | [An absolute path could name another file](C60-absolute-path-taken-as-relative.md) | Fixed |
| C61 | [`--delete` into a folder that the backup had left out wiped it](C61-delete-into-a-left-out-folder.md) | Fixed |
| C62 | [A dry run missed the attributes of symlinks and special files](C62-dry-run-misses-special-files-attributes.md) | Fixed |
| C63 | [A file that was longer than its stated size was cut, with no error](C63-file-cut-to-its-size.md) | Fixed |
| C64 | [A file on tmpfs that was written through a memory map while it was read was not marked as torn](C64-mapped-write-in-memory-not-torn.md) | Fixed |
| C65 | [A resume after a kill in the final renames parted hard links](C65-resume-parted-hard-links.md) | Fixed |
| C66 | [A cut-off `restore --tar > FILE` passed for whole](C66-cut-tar-file-reads-as-whole.md) | Fixed |
| C67 | [A lost terminal still committed a cut-off stream](C67-hang-up-still-cut-a-dump.md) | Closed by N2 |
| C68 | [A read-only overlay over a twin volume was saved with the other's bytes](C68-read-only-overlay-over-a-twin.md) | Fixed |
| C69 | [A folder that returned after a stop had lost its metadata](C69-rehoused-folders-lost-metadata.md) | Fixed |
| C70 | [A lost terminal committed a cut-off stream from a command after `--`](C70-trapped-hang-up-cuts-dump.md) | Fixed |
| C70a | [On busy cores a hang-up could be heard too late](C70a-hang-up-heard-too-late.md) | Fixed on Linux |
| C71 | [`timeout` did not stop a command's programs](C71-timeout-misses-a-commands-programs.md) | Fixed |
| C72 | [A plain logout failed a whole dump](C72-logout-fails-a-whole-dump.md) | Fixed |
| C73 | [A resume left a read-only folder writable](C73-resume-left-folder-unlocked.md) | Fixed |
| C74 | [A resume changed the mode of a placed hard link that had been renamed](C74-resume-changed-renamed-link.md) | Fixed |
| C75 | [A stopped restore dropped a folder that it could not rehouse](C75-failed-rehousing-dropped-folder.md) | Fixed |
| C76 | [After a power cut on the source, a write was never backed up](C76-crash-loses-a-writes-times.md) | Fixed |
| C77 | [Root's backups lacked the attributes that an earlier backup could not see](C77-root-inherits-missing-attributes.md) | Fixed |
| C78 | [A restore to XFS gave default ACLs to the wrong account](C78-xfs-copy-replaces-acl.md) | Fixed |
| C79 | [A rollback emptied an encrypted folder that the backup could not read](C79-rollback-wipes-folder-without-key.md) | Fixed |
| C80 | [A file that was renamed twice was missed with exit 0](C80-file-eludes-second-look.md) | Fixed |
| C81 | [A restore parted hard links inside a quota project](C81-links-parted-in-quota-project.md) | Fixed |
| C82 | [A resume left hidden folders inside a quota project](C82-resume-leaves-hidden-folders.md) | Fixed |
| C83 | [A blank ext4 disk passed the check for an empty source](C83-lost-and-found-hides-empty-disk.md) | Fixed |
| C84 | [A rollback emptied a folder that a mount had hidden from the backup](C84-rollback-wipes-hidden-folder.md) | Fixed |
| C85 | [A folder that was restored into an overlay got the present time](C85-overlay-resets-folder-time.md) | Fixed |
| C86 | [A restore into an overlay exited 0 though its writes had failed](C86-overlay-hides-failed-writes.md) | Fixed |
| C87 | [Backups of block snapshots kept one night's half-written file](C87-snapshots-keep-half-written-file.md) | Fixed |
| C88 | [An archive gave ACLs to the wrong account](C88-tar-acls-by-number.md) | Fixed |
| C89 | [A missing mount of one file went unnoticed](C89-missing-mount-of-one-file.md) | Fixed |
| C90 | [A file that an `FS` listed and then denied was dropped without an error](C90-fs-denies-a-listed-file.md) | Fixed |
| C91 | [A time that the destination cannot hold was changed in silence](C91-time-out-of-range.md) | Fixed |
| C92 | [A restore of many folders all but stopped where each is synced singly](C92-synced-folders-fill-the-pool.md) | Fixed |
| C93 | [A copy that was deleted at once was taken for a moved file](C93-deleted-copy-taken-for-moved.md) | Fixed |
| C94 | [A rollback emptied a named folder that a mount had hidden](C94-rollback-empties-named-folder-under-mount.md) | Fixed |
| C95 | [Restores into quota projects and overlays ran out of descriptors](C95-restores-run-out-of-descriptors.md) | Fixed |
| C96 | [Scrambled link targets were saved as good](C96-scrambled-link-targets-saved.md) | Fixed |
| C97 | [A rollback deleted nothing in a volume that held only volumes](C97-nothing-deleted-in-a-volume-of-volumes.md) | Fixed |
| C98 | [A scrambled link was saved beside a file whose key was cached](C98-scrambled-link-beside-a-cached-file.md) | Fixed |
| C99 | [A rollback gave the real thing the mode or kind of a mask](C99-real-folder-took-a-masks-mode.md) | Fixed |
| C100 | [A running recovery rolled back a source that had come back meanwhile](C100-running-recovery-rolled-back-a-source.md) | Fixed |
| C101 | [A backup of several paths took an unfinished restore's place](C101-unwalked-top-hid-a-restore.md) | Fixed |
| C102 | [A recovery deleted its own journal](C102-recovery-deleted-its-journal.md) | Fixed |
| C103 | [A mended plan chose another backup](C103-mended-plan-chose-anew.md) | Fixed |
| C104 | [A folder that had turned empty was saved when the top had moved](C104-moved-top-hid-an-emptied-folder.md) | Fixed |
| C105 | [A resume left an entry beside its place](C105-entry-left-beside-its-place.md) | Fixed |
| C106 | [A rollback wiped a named folder under a mask whose bind lay deeper](C106-rollback-wiped-folder-under-a-deep-mask.md) | Fixed |
| C107 | [A user's rollback failed in a mount whose top is read-only](C107-read-only-mount-top-refused.md) | Fixed |
| C108 | [A recovery counted a source as back that another had half restored](C108-half-restored-source-counted-as-back.md) | Fixed |
| C109 | [A failed read was taken for a backup without a list of accounts](C109-failed-read-taken-for-no-accounts.md) | Fixed |
| C110 | [A disk that filled after the renames did not say that files were in place](C110-full-disk-hid-that-files-were-placed.md) | Fixed |
| C111 | [Another recovery's choice replaced a step's own](C111-anothers-choice-bound-a-step.md) | Fixed |
| C112 | [An emptied folder in another snapshot was saved](C112-snapshot-hid-an-emptied-folder.md) | Fixed |
| C113 | [A resting recovery was not told of a source whose place was mended](C113-mended-place-was-not-told.md) | Fixed |
| C114 | [A recovery forgot why it had refused a source](C114-refusal-was-forgotten.md) | Fixed |
| C115 | [A backup with a higher top took an unfinished restore's place](C115-restore-rested-below-the-top.md) | Fixed |
| C116 | [A journal of 0.4.0 was not told, and lost its choice](C116-old-journal-was-not-told.md) | Fixed |
| C117 | [A rollback removes what a named mask with a file of its own hid](C117-mask-with-a-file-of-its-own.md) | Fixed |
| C118 | [A redacted copy could forget that it was made during a restore](C118-redaction-forgot-a-restores-folder.md) | Fixed |
| C119 | [The client's own cache made a mask count as real](C119-cache-made-a-mask-real.md) | Fixed |
| C120 | [After a stopped restart, a third recovery rolled a source back](C120-third-recovery-missed-a-restart.md) | Fixed |
| C121 | [One mistyped part made a nightly plan fail for good](C121-mistyped-part-stopped-a-plan.md) | Fixed |
| C122 | [Real folders in a tmpfs were taken for masks, and not rolled back](C122-real-tmpfs-taken-for-a-mask.md) | Fixed |
| C123 | [The way to a named mount took the owner and mode of a mask](C123-way-to-a-named-mount-took-a-masks-mode.md) | Fixed |
| C124 | [An empty file that was still mounted kept a changed mode, with exit 0](C124-mounted-empty-file-kept-its-mode.md) | Fixed |

## Access, and requests from a faulty client

| ID | Bug | State |
| --- | --- | --- |
| A1 | [One malformed Save killed a cell's nodes in turn](A1-save-kills-nodes.md) | Fixed |
| A2 | [A small tree took gigabytes of a node's memory at commit](A2-tree-exhausts-memory.md) | Fixed |
| A3 | [A request decoded to 37 times its size, outside the memory budget](A3-requests-decode-large.md) | Fixed |
| A4 | [A revoked or expired recovery credential restored again](A4-recovery-credential-returns.md) | Fixed |
| A5 | [A node that was paused served a revoked credential as it woke](A5-paused-node-serves-revoked.md) | Fixed |
| A6 | [A reused nonce released a legal hold with no audit entry](A6-reused-nonce.md) | Fixed |
| A7 | [Credentials that were made in bulk were missing from the trail](A7-bulk-credentials-unnamed.md) | Fixed |
| A8 | [`verify-receipt` passed altered receipts and exports](A8-altered-export-verifies.md) | Fixed |
| A9 | [A backup's files could be read with no audit entry](A9-read-without-entry.md) | Fixed |
| A10 | [One long name stopped a site's trail being copied](A10-long-name-stops-trail.md) | Fixed |
| A11 | [One small backup made `check` endless, or every case take gigabytes](A11-one-backup-stops-check-and-cases.md) | Fixed |
| A12 | [A `list` pattern spun a node after its client had gone](A12-list-pattern-spins.md) | Fixed |
| A13 | [A wrong key for a root got a sound backup marked damaged](A13-wrong-root-key-damages-good-backup.md) | Fixed |
| A14 | [A padded chunk spent other sources' quotas](A14-padded-chunk.md) | Fixed |
| A15 | [Quotas missed what a source put in the log, and backups that ran side by side](A15-quota-misses-log-and-parallel-backups.md) | Fixed |
| A16 | [A full map blocked revocations and holds on sources](A16-full-map.md) | Fixed |
| A17 | [A trail that was rewritten at one site replaced the true one, and verified](A17-rewritten-trail-adopted.md) | Fixed |
| A18 | [A title line was invited as a machine](A18-title-line-invited.md) | Fixed |
| A19 | [A cell that holds only packs served a revoked credential](A19-cell-of-packs-serves-revoked.md) | Fixed |
| A20 | [A machine's hard link drew another source's file into a case](A20-hard-link-draws-in-other-source.md) | Fixed |
| A21 | [A revocation missed credentials that were made from the secrets file](A21-revocation-misses-secrets-credential.md) | Fixed |
| A22 | [A few sparse backups made the report's sums wrap](A22-report-sums-wrap.md) | Fixed |
| A23 | [A crowd of small requests from one machine took gigabytes](A23-crowd-of-small-requests.md) | Fixed |
| A24 | [`credential revoke` exited 4 for a credential that it had just revoked](A24-revoke-exits-4-after-late-issue.md) | Fixed |
| A25 | [A good recovery credential ended when its site started on old disks](A25-recovery-credential-ends-early.md) | Now the rule |
| A26 | [`credential revoke --recovery` exited 0 while the live credential's site was away](A26-recovery-revocation-misses-other-site.md) | Fixed |
| A27 | [`enrol` exited 5 with the second site down, yet spent the token](A27-failed-enrolment-spends-token.md) | Fixed |
| A28 | [One restore's uncopied entry had another recorded twice](A28-restore-recorded-twice.md) | Fixed |
| A29 | [`audit verify --since` reported a rewrite for entries that were only moved](A29-moved-entries-fail-since.md) | Fixed |
| A30 | [Refused holds on a source, and refused changes to a case, left no audit entry](A30-refusals-on-sources-and-cases-unaudited.md) | Fixed |
| A31 | [A source's searches still grew the audit trail without limit](A31-searches-escape-the-ration.md) | Fixed |
| A32 | [A copy of the trail stayed without a seal, and later failed `audit verify`](A32-whole-copy-without-a-seal.md) | Fixed |
| A33 | [`credential revoke --recovery` exited 5 though it had revoked](A33-recovery-revocation-exits-5.md) | Fixed |
| A34 | [A spent token enrolled a second machine after both sites' data folders went back](A34-spent-token-enrolled-again.md) | Fixed |
| A35 | [A config that was used only for rehearsals never renewed, nor learnt of a replaced site](A35-config-never-renewed.md) | Fixed |
| A36 | [`audit verify --since` reported tampering when only the link was cut](A36-false-alarm-of-tampering.md) | Fixed |
| A37 | [With `--site`, a config never learnt that the site's cell 0 had been replaced](A37-silent-cell-0-never-renewed.md) | Fixed |
| A38 | [A spent token enrols again after both sites go back with their state folders](A38-token-enrols-on-old-machines.md) | Fixed |
| A39 | [A renewal undid an enrolment](A39-renewal-undid-an-enrolment.md) | Fixed |

## Partitions, stalls and real size

| ID | Bug | State |
| --- | --- | --- |
| P1 | [A cell that was cut from cell 0 acted on a map of any age](P1-removal-on-old-map.md) | Fixed |
| P2 | [A backup could be erased before its policy's lock was set](P2-policy-lock-lost-to-timing.md) | Fixed |
| P3 | [Nodes died once their log's reader had gone](P3-closed-log-kills-nodes.md) | Fixed |
| P4 | [A blocked log hung a node, and its clients](P4-blocked-log-hangs-node.md) | Fixed |
| P5 | [Two cut-off nodes failed a quarter of all changes, and one cut link hung cleanup](P5-cut-off-nodes-fail-changes.md) | Fixed |
| P6 | [A planned handover stopped a cell for up to 40 s](P6-handover-stalls.md) | Fixed |
| P7 | [The index's refill fed itself for ever](P7-index-refill-never-ends.md) | Fixed |
| P8 | [With one node down, a large cell's leader read every pack for each status](P8-status-reads-every-pack.md) | Fixed |
| P9 | [Each start of cell 0 logged every backup of every case again, one at a time](P9-start-logs-every-case.md) | Fixed |
| P10 | [No case could be opened for a hard-linked file with over 1,024 versions](P10-case-refused-for-long-history.md) | Fixed |
| P11 | [Replies that were paged by count outgrew a message](P11-pages-outgrow-a-message.md) | Fixed |
| P12 | [The manual's own installation could not be planned, and its map not logged](P12-sized-cluster-does-not-fit.md) | Fixed |
| P13 | [A node that had lost its leader refused a change for its whole cell](P13-cut-off-node-refuses-for-its-cell.md) | Fixed |
| P14 | [A repeated release or removal of a quota exited 4 too soon](P14-repeated-release-ends-early.md) | Fixed |
| P15 | [One failure stopped the policies for other sources](P15-one-failure-stops-all-policies.md) | Fixed |
| P16 | [A change was refused for good while the twin held a slow election](P16-change-refused-during-slow-election.md) | Fixed |
| P17 | [A leader handed over although all disks were equally slow](P17-leader-blamed-when-all-are-slow.md) | Fixed |
| P18 | [A stray map passed for the current one](P18-stray-map-passed-for-current.md) | Fixed |
| P19 | [One stale node of a lost site stopped every listing at the other](P19-straggler-stopped-listings.md) | Fixed |
| P20 | [One node's hung disk made commands hang for good](P20-hung-disk-hung-commands.md) | Fixed |
| P21 | [A hung disk of keys stalled backups, and its node was never demoted](P21-hung-key-disk.md) | Fixed |
| P22 | [A listing by label tried only one site](P22-labels-tried-one-site.md) | Fixed |
| P23 | [On slow disks, many backups at once finished nothing](P23-slow-disks-finished-nothing.md) | Partly fixed |
| P24 | [Every listing page waited 4 seconds for a twin without a quorum](P24-listings-waited-for-a-leaderless-twin.md) | Fixed |

## Status, reports and tests

| ID | Bug | State |
| --- | --- | --- |
| T1 | [A test of cleanup failed on busy cores](T1-cleanup-test-flakes.md) | Fixed |
| T2 | [Backups were refused, and no critical alert fired](T2-no-critical-alert.md) | Fixed |
| T3 | [A backup whose countdown still ran was shown as unlocked, and as due](T3-countdown-shown-as-unlocked.md) | Fixed |
| T4 | [Overdue cases were shown as retained](T4-overdue-shown-as-retained.md) | Fixed |
| T5 | [The window's use left out the backups' running time](T5-window-left-out-running-time.md) | Fixed |
| T6 | [The dashboard misstated holds, counts and "Latest"](T6-dashboard-misstated.md) | Fixed |
| T7 | [A rehearsal at one site ended the other's alert](T7-rehearsal-ends-other-alert.md) | Fixed |
| T8 | [`status` said that data was at risk after `cell add`](T8-new-cell-called-at-risk.md) | Fixed |
| T9 | [An expired credential was listed as enrolled](T9-expired-listed-as-enrolled.md) | Fixed |
| T10 | [The simulation's watcher called an uncopied parent reclaimed](T10-watcher-blames-uncopied-parent.md) | Fixed |
| T11 | [A site that had started alone gave no report](T11-no-report-on-outage-day.md) | Fixed |
| T12 | [Folders that failed their writes stopped all backups, and no alert fired](T12-failing-folders-called-healthy.md) | Fixed |
| T13 | [`status` gave a cut-off node's view as the cell's](T13-status-from-a-cut-off-node.md) | Fixed |
| T14 | [`audit list --source` left out the holds on patterns](T14-audit-list-omits-holds-on-patterns.md) | Fixed |
| T15 | [One site's wrong clocks still set the time of `status` and the report](T15-one-sites-clocks-set-the-time.md) | Fixed |
| T16 | [A case was shown as retained while a later hard link was due](T16-retained-while-a-later-link-is-due.md) | Fixed |
| T17 | [Replacing three running nodes stopped all backups, while `status` said that they worked](T17-leaving-nodes-stopped-backups.md) | Fixed |
| T18 | [A site alone on old disks denied an open case](T18-old-site-denied-a-case.md) | Fixed |
| T19 | [`status` said that erasures worked while each exited 6](T19-erasures-said-to-work.md) | Fixed |
| T20 | [A source that had stopped backing up left the report once its last backup expired](T20-report-forgets-expired-source.md) | Fixed |
| T21 | [`ErasedBytesOverdue` could not fire while cleanup was stalled](T21-overdue-bytes-uncounted.md) | Fixed |
| T22 | [`cell add` with read-only secrets could be repeated on the same folders](T22-cell-added-twice-on-the-same-folders.md) | Fixed |
| T23 | [`status` called data unreadable while three running nodes were leaving](T23-leaving-nodes-called-unreadable.md) | Fixed |
| T24 | [A cell that waited for a host held up audits, cases and previews](T24-half-added-cell-held-up-audits.md) | Fixed |
| T25 | [State folders that failed stopped erasures, while `status` said "Healthy"](T25-failing-state-folders.md) | Fixed |
| T26 | [After `cell add`, a full cluster still refused backups](T26-added-cell-left-cluster-full.md) | Fixed |
| T27 | [`accept-old` exited 0 and left a cell closed that the client's config lacked](T27-accept-old-missed-an-added-cell.md) | Fixed |
| T28 | [Two `node add` at once both exited 0 and added one node](T28-two-node-adds-at-once.md) | Fixed |
| T29 | [After a state disk was mounted again, erasures failed while `status` said "Healthy"](T29-remounted-state-disk.md) | Fixed |
| T30 | [A full state disk made `status` say that erasures would fail](T30-full-state-disk.md) | Fixed |
| T31 | [A test of exFAT failed now and then](T31-remount-keeps-old-cache.md) | Fixed |
| T32 | [A running backup or restore never learnt of new nodes](T32-running-job-missed-new-nodes.md) | Fixed |
| T33 | [A site that lost its cell 0 forgot a failed rehearsal](T33-failed-rehearsal-forgotten.md) | Fixed |
| T34 | [`status` said healthy while two cells of one site could not reach each other](T34-cells-cut-off-from-each-other.md) | Fixed |
| T35 | [With one cell full and the other down, a backup waited for minutes](T35-full-cell-and-cell-down.md) | Fixed |
| T36 | [`status` said that every backup could be restored, while restores needed a link that was down](T36-status-overlooked-the-link.md) | Fixed |
| T37 | [After `accept-old`, `status` called restorable backups unrestorable](T37-lone-cell-called-unrestorable.md) | Fixed |
| T38 | [With both sites on old disks, `status` said to wait](T38-closed-sites-told-to-wait.md) | Fixed |
| T39 | [A state disk that filled up was not reported](T39-state-disk-fills-later.md) | Fixed |
| T40 | [`status` counts duplicates that the site does not store](T40-unstored-packs-count-as-duplicates.md) | Fixed |
| T41 | [A quota counts only one cell of a source that a client up to 0.3.0 has split](T41-quota-counts-one-cell.md) | Fixed |
| T42 | [No alert told of a cut between a site's cells](T42-cut-between-cells-raised-no-alert.md) | Fixed |
| T43 | [The report calls a source new once its older backups have expired](T43-old-source-passes-for-new.md) | Fixed |
| T44 | [A token that was spent on full state disks could enrol twice](T44-spent-tokens-on-a-full-disk.md) | Fixed |

## Broken promises that may have no fix

| ID | Bug | State |
| --- | --- | --- |
| X1 | [A site that goes back together with its marks restores erased backups](X1-whole-machines-go-back.md) | A known limit |
| X2 | [A frozen restore finishes one write or rename after an erasure](X2-frozen-restore.md) | A known limit |
| X3 | [A machine can find another's short, predictable content by guessing](X3-guessing-content.md) | Partly fixed; the rest is a known limit |
| X4 | [What a site recorded while cut off is lost with it](X4-trail-of-cut-off-site.md) | Partly fixed; the rest is a known limit |
| N14 | [Revoked recovery credentials and spent tokens worked again on old images](N14-credentials-end-with-a-life.md) | Fixed |
| N51 | [A listing of versions started again](N51-listing-of-versions-starts-again.md) | Fixed |
| N74 | [Two runs of an approved command withdrew each other](N74-two-runs-withdraw-each-other.md) | Fixed |
| N63 | [A job that saved hid one that failed](N63-one-job-hides-another.md) | Fixed |
| N65 | [An administrator read everything, one name at a time](N65-one-name-at-a-time.md) | Fixed, but for a known limit: see H5 |
| N89 | [An unknown S3 call overwrote its object](N89-unknown-call-overwrites-object.md) | Fixed |
| N52 | [A redaction uncovered a deleted object](N52-redaction-uncovers-a-deleted-object.md) | Fixed |
| N64 | [A mount's `latest` moves during a copy](N64-latest-moves-during-a-copy.md) | Fixed: see I12 |
| N70 | [A listed date named a later backup](N70-listed-date-names-a-later-backup.md) | Fixed |
| N58 | [Erasing the unusual backup made encrypted ones look normal](N58-erased-alarm-hides-the-attack.md) | Fixed |
| N57 | [A fork of the trail passed for a move](N57-fork-passed-for-a-move.md) | Fixed |
| N75 | [A hold on a parked backup that cannot be committed could never be released](N75-hold-on-a-stuck-parked-backup.md) | Fixed |
| N77 | [A one-site hold was lost with the other site's disks](N77-hold-ended-on-the-twins-word.md) | Fixed |
| N77a | [A parked backup that had been erased was called saved](N77a-erased-parked-backup-called-saved.md) | Fixed |
| N28b | [The last large packs found no room](N28b-last-packs-find-no-room.md) | Fixed |
| N28c | [A cell that has restarted without its twin makes no room for them](N28b-last-packs-find-no-room.md#n28c) | Fixed |
| N72 | [One `credential issue` was in the audit trail twice](N72-issue-audited-twice.md) | Fixed |
| N76 | [The commit of a parked backup let a closed secret open again](N76-closed-secret-opens-again.md) | Fixed |
| N62 | [`recover` restored one of several things](N62-recover-brought-back-one-of-several.md) | Fixed |
| N66 | [Any job with paths stopped the timer](N66-any-job-stopped-the-timer.md) | Fixed |
| N69 | [A job could save the machine's secrets](N69-job-saved-the-secrets.md) | Fixed |
| N61 | [By the manual, the administrator became his own second person](N61-manual-made-the-administrator-an-officer.md) | Fixed |
| N68 | [Three recipes for PostgreSQL did harm when followed as printed](N68-postgresql-recipes.md) | Fixed |
