# L56: `gc --wait` could exit 0 while the twin still listed an expired backup

Fixed. It exits 5 unless each twin has heard of the removals that its home has settled.

**Who found it.** A developer who was making the history check stricter.

**How it showed.** The home's word on an expiry was lost, while other calls between the sites got through. `gc --wait` exited 0, and the twin went on listing the backup as `unconfirmed`.

**Cause.** Since [L32](L32-twin-omits-unsettled-removal.md) a `gc` tells the twin, but it ignored a failure to.

**Fix.** `ExpireDue` returns that error.

**Test.** `TestR6_NoExpiredBackupIsListedOnceCleanupHasFinished`, which fails without the fix. The history check now demands the same.

**Cost.** None: `gc --wait` needs both sites anyway.
