# N13: A share's stale times kept old bytes for good, and a long write was saved torn

Fixed. A backup reads what it cannot prove unchanged, and reads twice what it cannot prove still. This closes [C54](C54-twin-taken-as-unchanged.md), and the gap that [C2](C2-long-write-stays-stale.md) left.

**Found by** a model that went through the known issues, limits and leads of 0.5.0.

## How it showed

- A file server that has crashed, or has had a volume exchanged for a clone, can show the same inode, size and times for other bytes. Every later backup then kept the old bytes, with exit 0.
- A write sets a file's times as it begins. A backup that ran during one direct write of 400 MiB saved five stretches of old bytes between five of new, with exit 0.

## The rules

**Shares are read.** Stamps count only on a file system that is known to be local. FUSE and unknown kinds count as shares, since sshfs, virtiofs and GlusterFS are shares too. The machine's cache of such a file is dropped first, because it trusts the same times.

**`--trust-share-times` still gets round every file.** `source.Round` gives each path a fixed position on a circle. A backup reads the arc that starts where its parent's ended, and records its own end in the manifest.

**A file that may have a writer is read twice,** if it changed in the last 24 hours. If the readings differ, it is read again, and after the usual number of tries it is named as torn. The backup first waits for a buffered write that is under way, by searching the file for data, which takes the same lock.

## Choices

| Option | Outcome |
| --- | --- |
| Choose the night's files by the date | A backup that fails on the 7th of each cycle skips the same files for ever, and a weekly one reaches only some. |
| Choose them by a count of backups | A weekly backup takes 30 weeks. |
| An arc of a thirtieth, or of the parent's age if that is more | Chosen. It takes at most 30 backups, and at most 30 days and one gap between backups. An hourly backup gets round in 30 hours. |
| Store the time of its last reading in each entry | Each night would rewrite most of the tree's leaves. |
| Two readings, without the wait | Both can fall in one pause of a write, as when the kernel holds a writer back. A test with a stalled write failed 3 times of 3. |
| Make the second reading bypass the cache | Not built. It would evict a live database's cache, or read its files from the disk twice. |

A wrong guess: the test of the wait first passed without it. A file of over one block is searched for holes anyway, so only short files lacked the wait.

## Figures

These are from three cores and ext4. Of four backups during one direct write of 400 MiB, 0.5.0 saved a mix in one, and the fix in none.
A backup of a touched file of 400 MiB took 191, 219 and 263 ms, and with a writer 332, 338 and 346 ms.

## Tests

`TestR17_OtherBytesUnderTheSameStampsOnAShareAreSaved` edits the disk under a FUSE share, and needs root and bindfs. It replaces C54's known test, which faked the times on a local disk, where they are still believed.
`TestARoundReachesEveryNameInThirtyBackupsOrDays`, `TestR17_AFileThatHasAWriterIsReadTwiceAndTornIfTheReadingsDiffer` and `TestR17_AFileIsNotSavedInThePauseOfOneLongWrite` cover the rest. No NFS or SMB server was run.

## Cost and limits

- Without the flag, a share is read whole by each backup. Only changed chunks are sent.
- Where a backup cannot ask about writers, it reads each recent file twice: on shares, outside Linux, and as neither root nor the owner.
- A direct write, or one from another machine, that outlasts both readings can still be saved half done. No call waits for such a write, and a reader sees the same as of a program that pauses between two writes. The next backup reads the file again.
