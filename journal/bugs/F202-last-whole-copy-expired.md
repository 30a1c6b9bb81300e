# F202: A file's last whole copy expired on a machine that is always incomplete

Fixed. It needs level 3, and for torn files a new client.

**Found by** a tester of the fixes to policies (a model), by reading.

**How it showed.** One path was unreadable every night. Another file was then torn each night, or was small and unreadable, and a policy expired its last whole copy. A 65th gap went unnoticed too.

**Cause.** [F101](F101-incomplete-backup-gave-way-to-a-worse-one.md) gave no tag to such files, since they may differ each night, and no backup would then cover another.

**Fix.** A record has a second list, of the single files that it lacks. Later backups can make up for those between them: a backup stays only while all that could stand in for it lack the same file. Gaps beyond 64 are added into the last tag.

**Cost.** Up to 256 bytes in a record. A file that stays torn or unreadable keeps one backup until it is read whole or deleted.

**Tests.** `TestR17_TheLastWholeCopyStaysOnAMachineThatIsAlwaysIncomplete` and `TestR17_AGapCountsHoweverManyThereAreAlready`.
