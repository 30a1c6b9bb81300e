# C18: A missing mount went unnoticed

Fixed. Any number of mounts is noticed, also after streams and backups of other paths: see [C43](C43-mounts-forgotten-after-stream.md).

**Who found it.** The review of 0.4.0.

**How it showed.** One of 300 home volumes was missing, or a share after one stream of the same source, and the backup exited 0.

**Cause.** Only 8 KiB of mounts were recorded, in silence. A stream recorded none, and a backup of other paths only its own.

**Fix.** Further mounts are kept as digests in `Coverage.more_mounts`, and the next walk finds their paths again among its folders. The tree marks each mount point too, and a parent that has digests is searched for those marks. Streams and backups of other paths carry both lists on.

**Test.** `TestR17_AMissingMountIsNoticedAmongManyAndAfterOtherBackups`, and the script `missing-mount-unnoticed`.

**Cost.** Up to 16 KiB more in a manifest, also in that of a stream whose source has mounts. Such a parent's tree is read to its end. A stream or a backup of other paths carries on only the paths and 2,048 digests, and a redacted copy drops the digests, since a guess of a name could be checked against them.

**Attacked.** Past 2,048 digests it only warned, and a digest missed a mount whose folder went with it, as under ZFS. The marks in the tree mend both, and missing mounts now come first in the record: `TestR17_AMissingMountIsNoticedThoughTheRecordHadNoRoomForIt`.
