# E16: An accepted empty folder was refused again after another job's backup

Fixed. It needs level 3 and a new client.

**Found by** a tester of the fixes (a model).

**How it showed.** An emptied folder was saved with `--allow-empty`. After a backup of another folder, its next backup was refused as newly empty.

**Cause.** Three checks went by the source's last backup, whatever it was of: the client's, the gateway's and the log's.

**Fix.** Where the same paths have an earlier backup, that one counts. The source's last still counts for a new name, such as a snapshot's, and for the very folder that it had files in.

**Cost.** None.

**Tests.** `TestR17_AnEmptyFolderStaysAcceptedAfterAnotherJob`.
