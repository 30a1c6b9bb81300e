# Leads: policies, quotas and parking

| Lead | Verdict | Test, bug or reason |
| --- | --- | --- |
| With one site's clocks fast in a cut, `latest` was not the newest. | Fixed | [F104](../bugs/F104-latest-after-one-fast-site.md) |
| A policy may keep a quick job's backup in place of the full one. | Fixed | [F100](../bugs/F100-quick-backup-displaced-the-full-one.md) |
| Data that turns into holes is neither unusual nor shrunk. | Fixed | [F103](../bugs/F103-wiped-disk-spared-nothing.md) |
| Holes that come to be stored as zeros count as new content. | True, and left | The manual counts by chunks. It can only raise a false alarm, and not counting zeros would hide a wipe. |
| A redacted copy is the next backup's baseline, at its smaller size. | No loss | The mark guards the baseline, and the copy no longer holds what was taken out. |
| Beside a lock that fast clocks dated, the shortest tier may win. | Fixed | [F109](../bugs/F109-shortest-tier-won.md) |
| A source with backups in two cells may pass its quota. | Fixed | [F108](../bugs/F108-parked-bytes-miscounted.md) was the way in. `checkCell` refuses a first backup in a cell that is no longer the source's. |
| Each cell's policies see only a part of such a source. | No loss | Each keeps its own newest and its own periods, so together they keep more. The manual lists the first backup in a new cell as unnoticed. |
| A parked backup may count twice against a quota. | Fixed | [F108](../bugs/F108-parked-bytes-miscounted.md) |
| A source over half of its quota keeps its second copies. | True, and left | It is the recorded cost of [Q9](../bugs/Q9-second-copies-filled-a-quota.md). Only space is lost. |
| `cat latest` exits 4 if that backup is removed during the read. | As promised | An erasure must stop the read, and another backup cannot continue bytes that are already written. |
| Two histories, or a `reinstate`, give a name two contents with no clash mark. | True, and left | The mark is only for parked backups. Readers and writers compare the contents themselves: `TestR22_ANameWithTwoContentsIsRefusedToWritersAndReaders`. A held-back name cannot be taken ([F42](../bugs/F42-held-back-name-was-given-away.md)). |
| A parked backup whose rival is in another cell gets no clash mark. | Fixed | [F106](../bugs/F106-clash-in-another-cell.md) |
| A stream's name can be blocked by another's removal in doubt. | Fixed | [F105](../bugs/F105-removal-in-doubt-blocked-a-stream.md) |
| A plain parked backup answers for `--once --park`. | Cannot happen | `parkedAlike` takes only one that was parked with `--once`. |
| A parked `--once` stream may be refused as empty, or marked as shrunk. | Cannot happen | It has been independent since [Q2](../bugs/Q2-policy-expired-names-saved-once.md), and `Judge` passes over those. |
| A parked backup loses its place if the one that it followed is redacted, or commits later. | Cannot happen at level 3 | Since [E2](../bugs/E2-parked-backups-out-of-order.md) its place rests on orders. `TestR17_NoPolicyExpiresTheLastGoodBackup` checks the order. |
| A repeat's lock that is later by date and shorter by countdown exits 5. | Cannot happen at level 3 | Since [Q1](../bugs/Q1-repeat-extended-nothing.md) the log never refuses it as shorter. |
| One site does not count what the other has parked. | Fixed | [Q10](../bugs/Q10-quota-missed-the-twins-parked-bytes.md) |
| Disks that fail during a long copy leave a parked backup's key at one site. | Cannot happen | `batch.confirm` asks both sites for the key after the copy ([V1](../bugs/V1-acknowledged-without-its-key.md)). |
| A name is free while its parked backup awaits an officer. | Cannot happen | Searches count every parked record ([Q3](../bugs/Q3-two-contents-beside-a-parked-name.md)). |
| A valid credential gets the ID that a revoked one parked. A repeat does not judge its caller again. | Fixed | [F107](../bugs/F107-repeat-passed-over-revocations.md) |
| A redacted copy without `Unparked` looks like a clock that was set back. | Cannot happen | `TestR17_ARedactedCopyInheritsEachFieldThatItIsNotKnownToDrop` |
| An unreadable parked backup holds up its batch. | Cannot happen | Each step fails members one by one ([Q8](../bugs/Q8-one-parked-backup-held-up-others.md)). |
| `wal-fetch` exits 4 for a segment whose parking site is out of reach. | Fixed where it can be known | [F112](../bugs/F112-wal-ended-when-its-site-restarted.md) |
| A parked backup was listed out of order with one cell. | Fixed | [Y11](../bugs/Y11-parked-row-after-a-newer-one.md) |
| An exit 6 lacked the backup's ID. | Fixed | [Y13](../bugs/Y13-exit-6-named-no-backup.md) |
| An exit 6 quoted a clash of policies that had no rival. | Shown with a true clash; that run is not traced | [Y13](../bugs/Y13-exit-6-named-no-backup.md) |
| Expiry was put off a little too long on starved nodes. | No loss, but not traced | Each silence of over 4 s adds to the pause, and starved nodes have those. A longer pause only keeps backups. |
| A parked backup that has lost chunks answers for a repeat. | Fixed | [F114](../bugs/F114-broken-parked-backup-answered.md) |
| `wal-fetch` may exit 4 if one of a name's two backups expires as it reads. | Cannot happen | `writeOnce` turns that into exit 5. |
| A parked backup whose shards were deleted was not listed as damaged after 45 s. | No promise is broken | Nothing reads a parked backup during a cut but a restore, a check or a scrub. Its commit finds the damage: `TestR24_AParkedBackupWhoseShardsAreDeletedIsFoundDamagedWithoutACheck`. |
| A machine with a mount cannot park in a cut if its site has lost the last backup's key. | Fixed | [F204](../bugs/F204-machine-with-a-mount-could-not-park.md) |
| A share that returns after ten nights of ordinary change raises an alarm. | Fixed | [F203](../bugs/F203-returning-share-raised-an-alarm.md) |
| After an accepted empty quick job and a dump, an emptied full backup exits 0, where 0.6.0 refuses it. | Fixed | [F200](../bugs/F200-quick-job-accepted-an-emptied-folder.md) |
| The WAL ends early if parked segments alternate between the sites, and one of those is down. | Fixed | [F201](../bugs/F201-wal-parked-in-turns-ended-early.md) |
| A torn file is no gap, so a torn copy may displace the whole one on a machine that is always incomplete. | Fixed | [F202](../bugs/F202-last-whole-copy-expired.md) |
| After fast clocks and a cut of 2.4 s, a parked backup was listed after its source's newer one. | Not settled | Seen once, before [F208](../bugs/F208-object-left-no-room-for-parked.md) was fixed, which may have been the cause. |
| The habit for files that come back does not fade between returns, so after two such alarms a third may be missed. | Fixed | [F325](../bugs/F325-habit-of-returns-never-lapsed.md) |
| An alarm on a parked backup was withdrawn after the cut, and `last-normal` gave encrypted files. | As the manual says | Two schedules replaced 27% and 32% of sources with only ten or so full backups, whose habit had not yet faded from 20%. Without the cut and the quick job, neither raises an alarm either. One is raised only if the quick backup in between is absent, since the habit against that one has faded further. |
