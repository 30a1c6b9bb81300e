# C88: An archive gave ACLs to the wrong account

Fixed. ACLs in an archive name their accounts, and the manual's tar command sets all attributes.

**How it showed.** Found by a tester of the client. On a machine with other numbers, tar set owners by name and ACLs by the old number. The printed command also dropped capabilities and `trusted.*` attributes.

**Cause.** The archive's ACLs held only numbers, and GNU tar's `--xattrs` alone sets only `user.*`.

**Fix.** An entry reads `user:ana:rw-:5001`, with the names that the backup has recorded. As in a restore to a folder, the numbers stay if the backup's `etc/passwd` comes too. The command gains `--xattrs-include='*'`, with which an ACL that has an unknown name keeps its numbers.

**Test.** `TestAnArchiveNamesTheAccountsInACLs`.

**Cost.** With the old command, GNU tar drops an ACL that has an unknown name, as from its own archives. It warns, and the file's group gets the ACL's mask.
