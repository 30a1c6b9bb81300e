# F128: A parked backup was called erased while its site restarted

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** In a cut, the site that had parked a backup was down for five seconds. A running restore exited 4, and `nbd` gave errors for good, even after the commit.

**Cause.** The reader failed over to the other site, and took its answer that it had no such backup for an erasure.

**Fix.** A reader that has seen a backup as parked takes that answer only from its home. From the other site it counts as unavailable. Mounts and `nbd` remember this between their leases.

Keeping to the home alone was rejected, since the backup may be committed meanwhile, and the home then lost.

**Cost.** If it really is erased and its home is down, the reader exits 5, and gives no bytes.

**Test.** `TestF128_AParkedBackupIsNotTakenForErasedWhileItsSiteRestarts`.
