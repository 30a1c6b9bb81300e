# C77: Root's backups lacked the attributes that an earlier backup could not see

Fixed. Files are read again when a backup is shown other attributes than the last was.

**How it showed.** Found by a tester of the client. An ordinary user backed a source up once, and root from then on. No backup had its `trusted.*` attributes, and all exited 0.

**Cause.** An unchanged file keeps the last backup's attributes, and the kernel hides those from a process without `CAP_SYS_ADMIN`.

**Fix.** A volume's identity in `grounds` includes that capability, and the maps of the user namespace, which also decide how the accounts in an ACL are numbered.

**Test.** `TestR17_FilesAreReadAgainByAProcessThatIsShownMoreAttributes`.

**Cost.** One full reading at each change between root and another user.
