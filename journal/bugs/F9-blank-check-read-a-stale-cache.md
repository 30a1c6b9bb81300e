# F9: The check for a blank disk read a stale cache

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** A device that was held open had been read while blank, and then written by another machine. A restore overwrote it without `--overwrite`.

**Cause and fix.** Only a backup dropped the device's cached pages before it read. A restore now does so too.

**Cost.** The check drops the device's cached pages, and reads from the disk. The time was not measured.

**Test.** `TestF9_ADiskThatWasWrittenPastTheCacheIsNotBlank`, which needs a loop device.
