# F165: Status was healthy for an hour after the volume of the keys had failed

Fixed.

**Found by** a tester of the fixes for sites and disks (a model).

**How it showed.** The volume with east's `key_dir` failed in an idle cluster. `status --wait-healthy` passed, so an operator would have gone on to stop west, after which nothing restored.

**Cause.** Each node writes to that folder every five seconds, but only to see whether it hangs. It left errors to the key store, which reads its slots once an hour.

**Fix.** After such an error the store reads its slots at once, and tries the folder for each report.

**Cost.** None while the volume works.

**Test.** `TestStatusNoticesAKeyVolumeThatFailsWhileTheClusterIsIdle`.
