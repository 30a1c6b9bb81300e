# C86: A restore into an overlay exited 0 though its writes had failed

Fixed. On an overlay each file is synced by itself.

**How it showed.** Found by a tester of the client. A thin disk under an overlay ran out during write-back. The restore exited 0, and 1,323 of 2,100 files were wrong after a remount.

**Cause.** `syncfs` on an overlay syncs the file system underneath, but does not report its failed writes. `fsync` does.

**Fix.** Overlays are no longer among the file systems that are synced whole.

**Test.** `TestAWriteThatFailsAsItIsWrittenBackFailsTheRestore`, which needs root.

**Cost.** 20,000 files of 4 kB took about 2.9 s into an overlay, and 1.7 s before. A disk with slow flushes will lose more.
