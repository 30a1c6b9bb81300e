# C25: One sparse file stopped all backups

Fixed. A file for whose size there is no room is named, with exit 7.

**Who found it.** The review of 0.4.0.

**How it showed.** After `truncate -s 5E`, or three files of 3 EiB, no backup was made of anything.

**Cause.** The tree and the gateway refused the size, and that failed the whole backup.

**Fix.** Files of over 1 TiB and the rest each have just under 4 EiB. One limit for all was not taken: a file that only just fits would leave no room for any that follow.

**Test.** `TestHugeSparseFilesCostOnlyThemselves`, and the script `huge-sparse-file-stops-backup`.

**Cost.** None. A file that fits still counts in full, so the backup after its removal is marked as shrunk.

**Attacked.** A backup with a 3 EiB file was compared, rolled back, rehearsed and checked at once. A restore to ext4 names that file and brings the rest. A path of 80 KB cost only itself.
