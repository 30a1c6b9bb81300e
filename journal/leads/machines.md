# Leads on backups, snapshots, images, WAL and the agent

| Lead | Verdict | Why |
| --- | --- | --- |
| btrfs is trusted across restarts, also for files without checksums. | Shown and fixed | F143 |
| A direct write that is paused through both readings is not noticed. | A limit | Both readings get what any reader would get then. That is the state of a program which has paused between two writes, and an idle writer gives the same answers. The next backup reads the file again. |
| `client.Stream` checks a file for no writers. | Shown and fixed | I6a |
| An image's flag is lost if the parked backup that carries it is erased. | Shown and fixed | I9a |
| A listing lacks `suspect` if a call for the flags fails. | Fixed | I9a. It says that the flags are unknown. |
| A job that excludes files by a pattern lets the timer stand down. | Shown and fixed | F144 |
| The report hides a job that has never had a turn. | Shown and fixed | F141 |
| An approval of a job's short `keep` for `/scratch` serves for any paths. | Shown and fixed | H12 |
| Credentials past a file's first 4 KiB are saved. | Shown and fixed | F145. Texts of over 64 KiB are saved on purpose. |
| A device's second reading passes for a stall. | Shown and fixed | F147 |
| `lockvault-backup.service` restarts after exit 9. | Fixed, by reading | F146 |
| An agent runs before a window that summer time cuts into. | Shown and fixed | F148 |
| One early run moves a machine's nightly start. | Shown and fixed | I14 |
| `job set` takes mistyped lists. | Shown and fixed | I13 |
| A client of 0.6.0 can store a job with a bad pattern. | True, and not silent | Each run fails, and `job status` and the report show that. |
| Where `/sys` is hidden, or under a loop or mapped device, writes go unnoticed. | Shown and fixed | I6. A device is read twice. |
| A device's second reading may come from pages that another process has mapped. | Not settled | It takes a program that maps the raw device, and a write from below that no counter shows. |
| A mount point that is itself the path of `--as` is saved empty. | Shown and fixed | I4 |
| A placeholder that is bound under another name is saved empty with `--as`. | A limit | It is then just an empty folder that the caller calls a snapshot. After a backup with files, it is refused. |
| A true copy of an empty mount, under the same names, is refused with `--as`. | True, and safe | Nothing tells it from a placeholder, and it has nothing to save. |
| A disk that shrinks and grows back gets sound backups flagged. | True, and safe | The bitmap did miss a change, and a sample cannot tell in which night. |
| An older QEMU may go back to an internal snapshot without marking the bitmap. | Not settled | Only 7.2 was at hand, and it refuses. The samples would find it within 30 backups. |
| The recipe with two disks. | It holds | `TestTheRecipeSavesTwoDisksOfAMachineInTurn` |
| The recipe with a full scratch volume. | The backups are right | It was run with 1 MiB of room and a write of 4 MiB. That backup and the next matched the disk. QEMU failed the write, and images.md says so. |
| The recipe on other releases of QEMU. | Not settled | Not run. |
| A job reaches `/etc/lockvault` through a bind mount or a link. | Shown and fixed | I11 |
| A dump that fails under cron is hidden by its source's other backups. | A limit | Nothing tells the cluster that it was due. jobs.md says to give it a source of its own. |
| An agent whose machine changes its zone. | Shown and fixed | F251 |
| The timer under a real systemd. | Covered outside CI | `TestTheInstalledPackageRunsAFleetThroughRansomwareDay` has its service stand down and come back. It needs a guest image. |
| After a cancelled context, most of the Go client's errors fail `errors.Is(err, client.Failed)`, though `KindOf` gives that kind. | Shown, and open | F252 |
| `recover` of a source of `--once` names, such as WAL, restores the newest and exits 0 with a note. | Shown and fixed | F342 |
| N66's test lacks a mount, and C80's helper waits before each rename. | Mended | `TestN66_AJobThatKeepsToOneFileSystemDoesNotCoverAMountUnderIt`. The wait is gone. |
| A backup of many attributes took 424 MB. | Shown and fixed | Y18 |
| A wrong `--source`, or a `pg_upgrade`, gives a clean end of the WAL. | Shown and fixed | F149. Only the wrong source was run. |
| `Checked` is never called for paths and images. | Shown and fixed | F150 |
| `wal-fetch --all` ignores a sister timeline with a lower number. | True, and meant | PostgreSQL cannot reach it from that base backup, and each second try of a recovery leaves one behind. |
| Its message advises the highest timeline, which may be a trial copy's. | True | It names them all. The manual says to take the last primary's, and that a trial copy must not archive. |
| A received copy exits 0 if a folder above its nested subvolume has been renamed since. | Shown and fixed | I4a |
| With `exclude-caches`, the timer may stand down for a path that no job saves. | Shown and fixed | F243 |
