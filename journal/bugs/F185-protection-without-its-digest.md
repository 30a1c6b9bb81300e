# F185: A lock was confirmed although no node had stored its digest

Fixed.

**Found by** a developer (a model), by reading. A unit test then showed that a full folder takes no digest.

**How it showed.** With full state folders, a node marked the number of a lock, hold or case, and failed to store its digest. Disks of another history with any protection at that number would then have passed the marks.

**Cause.** The digests were written to a new file, and the outcome was ignored.

**Fix.** The file is made at the start and overwritten in place, like the mark. Its format is the same. A node that still cannot store the digest, or has yet to apply the entry, does not count.

**The option that was dropped.** Only returning the error would have made every lock exit 6 on full state folders.

**A bug of the fix.** The failing write was also how `status` learnt that the folder was full. A trial file now follows each new digest.

**Cost.** A node whose log lags is waited for, up to the same five seconds, if too few others have answered.

**Tests.** `TestF185_AFullFolderStillTakesAName`.
