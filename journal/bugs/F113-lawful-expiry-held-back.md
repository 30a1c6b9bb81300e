# F113: Old disks held back an expiry that fast clocks had made

Fixed.

**Found by** a tester of the core (a model). It came with F41's fix, so no release had it.

**How it showed.** A repeated `--once` backup expired while all clocks were fast. They were put right, and east came back on older disks. It held the expiry back, and the cluster never became healthy.

**Cause.** The last guard held the keep against today's date, which had gone back.

**Fix.** A tombstone names the keep that had ended, as it does the lock. Records from before the upgrade have got that since [F207](F207-old-record-held-an-expiry-back.md).

**Cost.** About eight bytes in such a tombstone.

**Tests.** `TestAnExpiryUnderFastClocksIsNotHeldBackByOldDisks`.
