# F116: Files that vanish for a night and come back encrypted raise no alarm

Open. No fix was tried.

**Found by** a developer (a model), by reading.

**How it shows.** A folder is empty for one backup, which exits 0. By the next its files are back, encrypted. No alarm is raised, so `last-normal` gives them. The good backup stays until it is 30 days old only if the one between had shrunk.

**Cause.** That backup left nothing out, so the files count as deleted and then added.

**Weighed.** `FullerThan` can look past a shrunk backup. Doing so always would raise alarms for each spool that empties and fills. Counting only the paths that have come back would tell the two apart.

**Test.** `TestKnownBug_F116_FilesThatVanishAndComeBackEncryptedRaiseNoAlarm`.
