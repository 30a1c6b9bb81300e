# F103: The backup before a wiped disk could expire at once

Fixed. It needs level 3.

**Found by** a developer (a model), by reading.

**How it showed.** Data turned into holes of the same size. Nothing was new and nothing had shrunk, so no mark spared the backup before it.

**Cause.** Both marks go by logical sizes and new chunks.

**Fix.** A backup that has under half of the chunks of its predecessor, and has not shrunk, spares that one for 30 days. It raises no alarm, since a trim looks the same.

**Cost.** After such a trim, two more backups stay for 30 days.

**Tests.** `TestR17_AFileThatIsWipedIntoHolesSparesItsLastBackup`.
