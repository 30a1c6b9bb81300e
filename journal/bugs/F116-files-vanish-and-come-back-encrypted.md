# F116: Files that vanished for a night and came back encrypted raised no alarm

Fixed. It needs level 3, and for `last-normal` a new client.

**Found by** a developer (a model), by reading.

**How it showed.** A folder was empty for one backup, which exited 0. By the next its files were back, encrypted. No alarm was raised, so `last-normal` gave them.

**Cause.** That backup left nothing out, so the files counted as deleted and then added.

**Fix.** A backup that adds much is also held against the last one before its series lost much. Only the paths that have come back count, with or without a further extension, so a spool with new names raises no alarm. The record names that backup by its date, for policies and for `last-normal`.

**Weighed.** Looking past each shrunk backup would raise alarms for every spool, and miss a folder that is under half of its source.

**Cost.** Such a backup reads up to 256 records, and after a loss one more tree. A folder that empties and then gets other contents under the same names raises two alarms before that is its habit.

**Tests.** `TestR30_FilesThatVanishAndComeBackEncryptedRaiseAnAlarm` and `TestR30_ASpoolThatEmptiesAndFillsRaisesNoAlarm`.
