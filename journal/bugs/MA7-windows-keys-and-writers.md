# MA7: On Windows, others could read keys, and a backup made other programs' writes fail

Fixed in 0.9.0. The service's log is in [MA6](MA6-backups-stopped-in-silence.md).

**Found by** a tester of the design (a model), under Wine.

**Keys.** A credential and an archive's key had their folder's ACL, since Go ignores a mode on Windows. `folder.CreatePrivate` now makes each with an ACL of its own, from its first moment: the system, the administrators, and the account unless it is elevated. A renewal copies the old file's ACL, as it copies the mode elsewhere.

The tester's script still fails. Wine shows the new ACL as the mode 0750, where the inherited one was 0644, and the script takes the group's bit for other people. The ACL names no group but the administrators. `TestMA7_OnWindowsOthersCannotReadACredentialOrAKey` looks at the bits of everyone, as the other tests of ACLs under Wine do. Only Windows itself can show more.

**Writers.** To look for a writer, a backup opens the file without sharing it with writers. One that came in that moment failed, 23 to 27 times in 40 backups. Now none does.

- A read oplock does not tell: it is granted beside a handle that is open for writing.
- The times alone do not tell either, since a writer that keeps its file open need not move them.
- So the open now has `FILE_OPEN_REQUIRING_OPLOCK`. By Microsoft's manual a conflicting open then waits, and does not fail. **That is only read,** since Wine ignores the flag.
- Where the flag does nothing, a file that has changed in the last second is first watched for the rest of it. If it changes again, it has a writer, and is not opened so. That is what passes under Wine. A seldom writer on such a volume can still meet the moment.

**Tests.** `TestOnWindowsABusyFileIsKnownByItsTimes` and `TestOnWindowsAPrivateFileCanTakeTheACLOfTheOneThatItReplaces`. The flag has none.

**Cost.** A file that has only just changed takes up to a second longer. One whose other reader holds an oplock that the open would break, or whose volume refuses the flag, counts as being written, and is read again.
