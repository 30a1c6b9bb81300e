# TS4: `--job KEY` could take the object of another S3 key

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester of the fixes to S3 (a model).

**How it showed.** `erase latest --job C:/Docs/Plan` erased `C:/docs/plan`. `cat latest d/e --job d/e` gave the bytes of `d//e`, and the live key `/abs` exited 4.

**Cause.** A job was matched against an object's path, which drops empty names, and a path that looks like a drive was compared without case. The key was also read as a glob, so `a[1]` took `a1`, and it lost a last slash.

**Fix.** A backup's details have its key. In a bucket, `--job` names the object with just that key. A plan's `saved` is still a glob, but of the key.

**Cost.** `--job` takes no glob in a bucket. A node of 0.8.0 gives no key, so until the nodes are upgraded the path has to do, and `d/e` can still take `d//e`.

**Test.** `TestTS4_AKeyNamesOnlyItsOwnObject`.
