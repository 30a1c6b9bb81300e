# F212: A second loss hid files that came back encrypted

Fixed. F116's fix was incomplete.

**Found by** a tester of the fixes (a model).

**How it showed.** A share vanished, and 30 temporary files came and went before it returned. Or two notes took the place of two large files. Neither raised an alarm.

**Cause.** Only the latest loss counted, and only if the number of files had fallen.

**Fix.** The last four losses are tried, by files or by bytes, until much has come back from one.

**Cost.** Up to four more trees are read.

**Tests.** `TestR30_FilesThatVanishAndComeBackEncryptedRaiseAnAlarm` has the second loss. The loss of bytes alone was checked only with the tester's script.
