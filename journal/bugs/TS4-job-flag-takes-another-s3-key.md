# TS4: `--job KEY` can take the object of another S3 key

Open. Released in 0.8.0. No fix has been tried.

**Found by** a tester of the fixes to S3 (a model).

**How it shows.** `erase latest --job C:/Docs/Plan` erased `C:/docs/plan`. `cat latest d/e --job d/e` gave the bytes of `d//e`, and the live key `/abs` exited 4.

**Cause,** not confirmed. A job is matched against an object's path, which drops empty names, and a path that looks like a drive is compared without case. Listings do not have the key itself.

**Test.** `TestKnownBug_TS4_AKeyNamesOnlyItsOwnObject`.
