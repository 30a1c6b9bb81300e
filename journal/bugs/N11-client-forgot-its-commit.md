# N11: A machine took an erased backup for `latest`, though it had been told of a later one

Fixed. A client remembers its last backup, and refuses a restarted, lone cell that has no record of it, until `accept-old`.

**Found by** a model that went through the known issues, limits and leads of 0.5.0.

**How it showed.** A machine saved Monday's backup, and east's machines were copied. An officer erased that backup, and the machine saved Tuesday's. East then started from the copies while west was down. `cat latest` gave Monday's bytes, with exit 0.

**Cause.** This is [X1](X1-whole-machines-go-back.md): the site cannot know. But the client could, and only the machine that had erased a backup kept a note.

**Fix.** After exit 0 or 7, the client writes the backup's ID and date to two notes in its cache: one for the cell, and one for the source. It shows them to any node that answers alone, for a listing, a search or a restore.
A node of a cell that has restarted says whether it has neither that backup nor its removal. The client then tries the other site, or exits 5.

Many clients may share a cache. Any of their backups is a true test, so the last writer may win, and no lock is needed. The note of a source keeps a slow writer of another source from hiding it. A note has a checksum, so a torn one checks nothing.

**Ending the refusal.** A cell whose marks went back knows of no loss, and used to ignore `accept-old`. It now logs a word that covers no mark. A backup is excused while a word is in force, or if either audit trail has a word that is later than the backup.

| Weighed | Why not |
| --- | --- |
| `accept-old` clears the cache's notes | It runs on one machine, and 200 others restore. |
| Only while the word is in force | That ends once both sites are back. The next outage would be refused again by each machine that had not backed up since. |
| Only by dates | A backup that was dated by fast clocks would outlast the word. |
| By eras, as the marks do | An era rises only if the marks show a loss, and here they show none. |
| Refuse a cell that is cut off but has not restarted | It can be old only through images of memory. And it ignores `accept-old`, so nothing would end the refusal. |

**What is left.** A machine with no cache knows nothing, so X1 stays. The search of the trails covers their last 65,536 entries; a machine whose last backup is older than that needs the word again.

**Tests.** `TestR16_AClientRefusesALoneSiteThatLacksItsLastBackup`, `TestR16_AcceptOldEndsAClientsRefusal` and `TestR16_AcceptOldCoversEarlierBackupsForGoodAndNoLaterOne` fail without the fix. Two more show that a site which lost only power is not refused.

**Cost.** Two small files for each backup, with no sync. One more call within the site for each answer that is given alone.
