# What the features of 0.6.0 promise

This continues [the list for 0.4.0](promises-0.4.0.md). Someone who wrote none of the product drew it from the command contract and the features' requirements, and not from the code.
The last column says how [the recorded check](recorded-check.md) judges each promise under load. "No" means that only the developers' own tests cover it.

## A site is away

| ID | Promise | Judged under load |
| --- | --- | --- |
| F1 | Without `--park`, a backup exits 5 and leaves no trace. | `change-accepted-while-cut`, `failed-backup-listed` |
| F2 | With it, the site that answers exits 9, with no wait once it knows that the other is away. While both answer, the flag changes nothing. | `refused-by-lone-site`, `needless-exit-9`, and `stall-at-lone-site` from 7 s |
| F3 | A parked backup is absent from `list`. `list --parked` has it, and it restores by ID at its site. | `parked-backup-listed`, `parked-backup-missing`, `wrong-bytes` |
| F4 | It outlasts two lost disks of each cell, and cleanup. | The same. A site that loses more before the cluster is healthy may lose it, or list it as damaged. |
| F5 | It builds on the source's last parked backup. | `M12-sent-twice` |
| F6 | It commits by itself, under its ID and date, also to a site that was replaced. | `parked-backup-not-committed`, `date-changed`, and then all that holds for a saved backup |
| F7 | It takes its place by its date, and never becomes `latest` over a newer backup. | `not-oldest-first`, `latest-is-stale` |
| F8 | Its lock and its keep count from the commit. Erasing it needs both sites. | `lock-broken`, `saved-backup-missing`, `change-accepted-while-cut`, `erased-key-left` |
| F9 | Cases and holds on sources count it. | `closed-case-left-data`, `source-hold-broken` |
| F10 | It displaces no backup that a policy keeps. Its quota is judged when it is parked. `status`, the report and the alerts show it. | No |
| F11 | One that was parked after a revocation elsewhere awaits an officer. Clashes under `--once` are kept and flagged. `--by-name` exits 5 for a parked name. | No |
| F12 | A cell that is behind its marks refuses to park. | No |
| F13 | A hold exits 9 at one site. Nothing under it is removed, at either site, and both show it once they are back. | `refused-by-lone-site`, `hold-broken`, `source-hold-broken`, `hold-forgotten` |
| F14 | A revocation exits 9 at one site, and is in force there at once and at both afterwards. | `revoked-accepted`. Not `credential resume`. |
| F15 | A running backup outlasts a cut of five minutes. | No |

## Snapshots, images and mounts

| ID | Promise | Judged under load |
| --- | --- | --- |
| F16 | `--as` saves the snapshot's bytes under the live name, which cases then use. | `wrong-bytes`, `snapshot-has-own-name`, `false-lookalike`. Copies stand in for snapshots. |
| F17 | `--snapshot` takes and removes its snapshot. A new snapshot or an orderly restart reads only what changed, and a thirtieth. | No |
| F18 | An image equals its disk, over many generations of a bitmap, with failed backups and erased or expired parents. | `image-differs` |
| F19 | A bitmap spares reading. A wrong one is found, and flags the earlier backups. Images restore to devices. | No |
| F20 | `mount` and `nbd` give the saved bytes, from one site alone too, and the trail records them. | `wrong-bytes`, `read-refused-by-whole-site`, `restore-not-audited` |
| F21 | After an erasure every read fails, through open files and paused servers too. | `erased-data-read-by-mount`, `erased-data-read-by-nbd` |
| F22 | An interrupt unmounts. | `mount-left-behind` |
| F23 | A lookalike keeps a case open until it is ruled on, and a neighbour does not. | `lookalike-missed`, `false-lookalike`, `case-redact-exit`, `ruling-not-followed` |

## S3

| ID | Promise | Judged under load |
| --- | --- | --- |
| F24 | A read or listing through any endpoint sees what another has acknowledged. No crash shows an old version again. Endpoints keep nothing, not even for an upload in parts. | `s3-wrong-object`, `s3-wrong-listing`, with each endpoint killed every 3 to 40 s |
| F25 | With a site away, reads work and writes get 503, which changes nothing. Only a 500 or a broken connection is an unknown outcome. | `read-refused-by-whole-site`, `change-accepted-while-cut`, `s3-wrong-object` |
| F26 | A body that is cut or fails its checksum stores nothing. A put's ETag is its MD5. | `s3-bad-body-accepted`, `s3-wrong-etag` |
| F27 | Of two puts with `If-None-Match` at both sites, one succeeds. | `s3-condition-broken` |
| F28 | A version under a compliance lock cannot be deleted. A deleted one is never read again. | `lock-broken`, `erased-data-restored`. Only until a run's first wrong clock. |
| F29 | Legal holds and default retention hold. A key cannot lift an officer's hold. No policy expires an object. | No |

## Upgrades and the fleet

| ID | Promise | Judged under load |
| --- | --- | --- |
| F30 | Hosts upgrade and go back one at a time, with no error. No new format is written until `upgrade finish`, which needs every node and is final. | `needless-error`, `new-format-before-finish` (wide packs only), `upgrade-finished-too-soon`, `old-release-runs-after-upgrade`. The older release is this source, limited to level 1. |
| F31 | A guarded act waits for another officer. An approval serves once, and ends with its officer's credential. | `acted-without-approval`, `approved-own-request`, `approval-used-twice`, `approval-forgotten`, `approval-outlives-officer`, for restore credentials and releases |
| F32 | Erasures beyond the day's limit, policies that keep less and S3 keys need approval too. | `erased-beyond-limit`, `approval-forgotten`. Not policies or S3 keys. |
| F33 | Both sites show a changed job, and an agent follows it at `job run`. | `job-differs`, and `job-not-run` under mild faults |
| F34 | An agent keeps to its window, catches up, and reports causes. | No |
| F35 | A backup that replaces a source's files is unusual, and `last-normal` is the one before it, even once it has been erased. | `wrong-alarm`, `wrong-last-normal`. Only until a run's first wrong clock or new cell. |
| F36 | A file that is overwritten in place restores whole after its older backups have gone, and after redaction and parking. | `wrong-bytes`, `restore-called-damaged` |
