# Z18: A restore trusted `syncfs` on kernels where it reports nothing

Fixed in 0.8.0. Released in 0.7.0 and earlier.

**Found by** a reviewer (a model), by reading sync(2). It was not seen on a real old kernel.

**How it would show.** A restore of more than 64 entries syncs the whole file system once. Before Linux 5.8 that call succeeds even if a write has failed, so the restore could exit 0 with a file that is not on the disk.

**Fix.** On such a kernel each file is synced, as on a file system that is not known. The kernel's version decides, since no call tells. A distribution that has backported the change pays for it too.

**Cost.** Restores of many small files are slower there.

**Test.** `TestZ18_EachFileIsSyncedWhereSyncfsReportsNoFailure`, in which the kernel reports itself as 2.6.
