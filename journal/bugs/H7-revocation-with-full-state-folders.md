# H7: A revocation exited 9 although its lasting copy could not be written

Fixed. It needs format level 3.

**Found by** a tester of old disks (a model).

**How it showed.** With west down and east's state folders full, `credential revoke` exited 9. East then started on data folders from just before, and the credential restored again.

**Cause.** A node uses a revocation even if it cannot store it, which is right. But the acknowledgement asked only whether each node used it.

**Fix.** A node also says whether its state folder has the records. A cell confirms them only if most of its voters' do. Otherwise the command exits 6 and says why, and the revocation is in force meanwhile.

**Cost.** A change of a quota exits 6 in that state too.

**Test.** `TestH7_ARevocationIsConfirmedOnlyOnceItOutlastsOldDisks`.
