# AR6: `archive verify` read the page cache

Fixed.

**Found by** a tester who tried public bug reports (a model).

**How it showed.** Just after a writing, `verify` called an archive whole whose disk had not kept some blocks. After a new mount it did not restore.

**Cause.** The files were opened plainly, and their pages were still in memory.

**Fix.** Each file is synced and its pages are dropped just before it is checked: by `fadvise` on Linux, `msync` on macOS, and an unbuffered open on Windows. Direct reads were not chosen, since many FUSE and tape file systems refuse them. The ways of macOS and Windows have not been seen to work on those systems. Caches below the kernel's, such as a file server's, are out of reach.

**Cost.** `verify` always runs at the speed of the medium.

**Test.** `TestAR6_VerifyReadsTheMediumAndNotMemory` counts the blocks that the kernel fetches, also for a copy that was never synced.
