# C45: A subvolume or a folder of hard links that was renamed during a backup was left out

Fixed. Whatever is moved behind the walk is named, with exit 7.

**How it showed.** Found by a tester of the clients. A btrfs subvolume was renamed from ahead of the walk to behind it. The backup had it under neither name, and exited 0. So it went with a folder whose files all had further links, and with one that held no file.

**Cause.** The second look passed over all that was on another device, so as not to name new mounts. It looked only for files, and took one as saved if its inode had been met under any name.

**Fix.** It passes over only mounts that are new, and what a snapshot that was taken meanwhile began with. A folder counts for itself. The walk counts a file's names, and one that it did not meet is named if a folder may have lost it unseen.

**Tests.** `TestR17_MovedHardLinksAndEmptyFoldersAreSavedOrNamed` and `TestR17_AVolumeThatIsMovedDuringTheBackupIsSavedOrNamed`. It takes root to make a subvolume, so renamed ones and new snapshots were checked with a script.

**Cost.** 24 more bytes of memory a folder, and 8 a name of a linked file. A new hard link gives exit 7 if the walk met fewer names than the file has, and a folder that changed was listed after the link was made. Nothing tells that from a move.
