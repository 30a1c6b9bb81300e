# I9: The flag on wrong images was dropped or hidden

Fixed. The first fix, which is told here, still lost flags. [I9a](I9a-parked-flag-is-lost.md) replaced its carrier with a record.

**Found by** a tester of the client (a model).

**How it showed.** A sample differed in a night that was parked, and the wrong images were never flagged. `recover` brought back a flagged image without a word.

**Cause.** A flag needs both sites, and nothing remembered that one was owed. `recover` never asked for flags.

**Fix.** The parked backup's manifest carries the chain, and so does each later one until the flag is set. A listing also looks at the source's newest backup and its newest parked one.
Below format level 3 such a night is not parked. A recovery says `suspect`, and a rehearsal fails.

**Cost.** Up to four more calls for each source with backups by bitmap that is listed. If the backup that carries the flag is erased before the next one is made, only the next samples can find the write again.

**Tests.** `TestI9_AParkedNightStillFlagsTheWrongImages` and `TestI9_ARecoverySaysThatAnImageIsSuspect`.
