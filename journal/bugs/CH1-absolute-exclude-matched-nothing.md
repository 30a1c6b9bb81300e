# CH1: An absolute exclude matched nothing under some tops

Fixed in 0.9.0. The restore's part was released in 0.8.0, and the backup's with the Windows client.

**Found by** a tester (a model), with `restore-ignores-an-absolute-exclude` and `windows-excludes-are-ignored-on-two-drives`.

**How it showed.** A rollback of `/opt /srv` with `--delete --exclude /srv/uploads` replaced and deleted the uploads, and exited 0. A Windows backup of two drives saved `C:\Data\Private`, and the agent's own private folder.

**Cause.** Each caller put an entry's absolute path together by itself. The restore made `//srv/uploads` of a top `/`, and the backup made `/C:/Data/Private`, which its pattern `C:/Data/Private` did not match.
Reading found more of the kind: a backup of one file, a share, a pattern for the top itself, a Windows path typed on Linux, and a path in the destination all matched nothing.

**Fix.** `tree.Absolute` is the one function, and `Layout.TopPath` gives it a stored backup's top. A restore's patterns take each meaning that they may have (`source/omit.go`), and it names those that matched nothing.

| Option for several drives | Verdict |
| --- | --- |
| Drop the first slash from the path, and raise `Coverage.Rules` | It needs a format level, and older clients would misread the new records. The policy would also take the new backups for as full as the old. |
| **Give the patterns that slash, and record them so** | Chosen. Every release reads `/C:/Data/Private` as it was applied, and stored records keep their meaning. |

**Cost.** A job of several drives with absolute excludes begins a new line once, as after an edit. A restore with `--exclude` that 0.8.0 began fetches again.

**Tests.** `TestCH1_*` in `internal/client/restore`, `internal/client/source` and `e2e/windows`. One of them draws 150 rollbacks, and compares the inode, times and bytes of all that was excluded.
