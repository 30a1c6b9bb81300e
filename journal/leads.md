# Leads

Developers and testers (all models) suspect these, mostly from reading. None has a script that shows it, or a proof that it cannot happen. Take a line out once it has either.

## Sites and disks

- With seven of a cell's disks from before a `node replace`, and the other site lost, an older backup's key was called lost. Seen once.
- `accept-old --afresh` of cell 0 drops all cases, S3 keys and jobs, and speaks only of backups.
- With four disks of a cell emptied at both sites, `status` advises waiting, and the cell never gets a leader. The runbook lacks the steps. Seen once.
- `--force-from-survivors` stands in for silent marks, and is not in the audit trail. `takeUpKeptHolds` and `noteLostAlone` settle for fewer answers than the marks do.
- `node accept-mounts`, or a new `data_dir`, leaves old key shards behind.
- A cell that 0.6.0 has filled with narrowed packs may not finish its refill.
- A backup that one history erased and the other redacted may live on as its copy. Two histories that saved other bytes under one name get no clash mark, nor does a parked backup whose rival is in another cell.
- A repeat can skip the marks that its first try failed to get, in approvals and keyed records. A protection is confirmed although its digest was not stored.
- With three nodes down, a repeated `erase` says that nothing has changed although the backup is gone. Seen once.
- `CleanupStalled` may never fire at a site that restarted alone.

## Holds and approvals

- A suspended administrator got a recovery credential from a site as it woke from a pause. Seen once, and not in six more tries.
- A hold at one site that exits 1, as standing already, may go later if a release is undecided at the other.
- A revocation in a cut without `--site` makes all of that credential's parked backups await an officer, who can then erase one that asked for a lock.
- Two histories' erasure passes in one slot both count as free. An invitation's request leaves out `--valid-for`.
- With only cell 0's pair cut, other cells expire backups while a hold on their source cannot be made.

## Policies, quotas and parking

- With one site's clocks fast during a cut, `latest` was not the newest for 3 of 8 sources. Policies kept the newest. Seen once.
- Two jobs for one path with different excludes are one series, so a policy may keep the quick one in place of the full one.
- Holes that come to be stored as zeros count as new content. Data that turns into holes is neither unusual nor shrunk.
- A redacted copy that keeps some files is the next backup's baseline, at its smaller size.
- Beside a lock that fast clocks dated, a policy's shortest tier may win.
- A source that has backups in two cells may pass its quota, and each cell's policies see only a part.
- A parked backup that commits while a quota is judged may count twice. A source that uses over half of its quota keeps its second copies.
- `cat latest` exits 4 if that backup is removed during the read, although the source has others. Seen once.

## S3

- A copy with the tag `lockvault=once` overwrites, and one with a wrong checksum gets 200. rclone's `--s3-use-presigned-request` gets 400. Each was seen once.
- A new endpoint in front of nodes of 0.6.0 gives 409 for a bucket that exists. That was shown, and nodes are upgraded first.
- A repeated completion of a version from below level 3 places its lifted legal hold again.
- An open upload outlives its bucket if the endpoint dies during `DeleteBucket`.
- At a presigned URL, `x-amz-content-sha256` is not checked for XML bodies. Multipart answers still change a control character in the key that they echo.
- A stream's name can be blocked by another's removal in doubt, as objects were in G8.

## Clients

- A redaction of `ann` turns the pattern `scanner` into `sc???er`, from which the name can be guessed.
- A backup whose record has no room for all its ACLs' names restores those accounts by number.
- An overlay or a share over a Lockvault mount is saved. So was a file that was bound from one after the backup began.
- A restore that is past its last check exits 0 although an erasure is acknowledged before it ends.
- btrfs is trusted across restarts, also for files without checksums. A direct write that is paused through both readings is not noticed. `client.Stream` checks a file for no writers.
- An image's `suspect` flag is lost if the parked backup that carries it is erased.
- A job that excludes files by a pattern such as `*.docx` lets the timer stand down.
- A restore syncs only the last of several parent folders that it made.

## Tests

- The test that replaced N66's lacks a mount under `one-file-system`. C80's helper now waits a tick before each rename, which changes another test's timing.
- The simulation's judge excuses a slot that any two cycles found unmarked before old disks, even if one between them marked it.
- J5's test of a slow put no longer reaches the check for a frozen endpoint.
- The recorded check's judge does not expect `case redact` to find a case closed after a closing that exited 6.
