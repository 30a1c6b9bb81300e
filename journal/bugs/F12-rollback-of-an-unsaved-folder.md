# F12: A rollback wiped a folder under the top of which the backup had nothing

Partly fixed. The guard refuses nothing beside the named paths, nor a newer folder that shares one name with the top ([F1a](F1a-rollback-wipes-a-folder-beside-the-named-paths.md)).

**Found by** a tester of the clients (a model), as a lead without a script.

**How it showed.** A backup of `/` was made while `/home` was not mounted. `restore latest /home --delete` then replaced all of `/home` by a copy of `/`. So did a rollback of a folder that was newer than the backup.

**Cause.** A folder under the top was refused only if the backup held or had left out something in it.

**Fix.** Within the named paths, such a folder is refused unless it looks like a copy of the top. The first try asked that most of its names be the top's, and refused an existing test's copy of `/`. So in a folder that the backup lacks altogether, one shared name is enough.

**Cost.** A rollback into such a folder that does not look like the top is refused, even if it was meant. The time was not measured.

**Test.** `TestF2_ADestinationIsJudgedWhateverLeadsToIt`.
