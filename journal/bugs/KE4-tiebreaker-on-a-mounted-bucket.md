# KE4: The tiebreaker accepted a mounted bucket

Fixed, in the client, at any format level.

**Found by** a tester (a model), on real programs with rclone.

**How it showed.** `tiebreaker set` and `check` accepted an S3 bucket that rclone had mounted. In a cut, two administrators who mounted that bucket each replaced the other's site, and both commands exited 0.

**Cause.** A claim relies on a rename that fails if its name is taken. Such a mount caches listings for minutes, and renames by copying. Nothing asked what the folder was on.

**Fix.** `set`, `init`, `check` and each claim take only a kind of file system that is on a list, as the machine that runs them has it mounted (`tiebreaker/exclusive.go`). A folder that 0.8.0 set on any other kind can still be closed, so `set` moves the cluster away from it. Until then `check` exits 1, a replacement needs `--without-tiebreaker`, and `status` warns.

`status` reads only the kernel's table of mounts, so a share that is down cannot hold it up. No restore looks at the tiebreaker.

**Options that were dropped.**

| Option | Why not |
| --- | --- |
| Try two renames, and see the second fail | One machine's cache refuses the second, so a bucket passes. |
| Refuse only the kinds that are known to be bad | Every new way to mount a bucket would be taken. |
| Record the kind in the map, and have the nodes warn | Every tiebreaker of 0.8.0 would be warned of, sound or not. And the kind belongs to each machine's mount. |

**Tests.** `TestKE4_OnlyAFileSystemThatNamesExclusivelyGivesATurn`, and the tests beside it.

**Cost and limits.** Sound file systems that run through FUSE, such as GlusterFS and sshfs, are refused too. `status` warns only on Linux, on a machine that has the folder mounted at the path that was set, with no link on the way. A folder on a local disk that another program synchronizes still cannot be told from a single one. No NFS or SMB server was run.
