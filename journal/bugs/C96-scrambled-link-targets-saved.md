# C96: Scrambled link targets were saved as good

Fixed. A link whose target is scrambled for lack of a key is unreadable, and a rollback spares it.

**How it showed.** Found by a tester of the fix of C79. An fscrypt home was locked while a process had its folder open. The backup named the files in it, but saved the links. A rollback then replaced the real links, and exited 0.

**Cause.** Such a folder still lists plain names, and only scrambled names made the backup ask about the key.

**Fix.** `plainTarget` in `source/keyless_linux.go` asks too, for a target of the scrambled form.

**Limits.** Older backups may hold such targets.

**Test.** `TestR17_AFolderWithoutItsKeyIsNamedAndSpared`, which needs root.

**Cost.** Under a key in a session's keyring, a link whose target only looks scrambled is named as unreadable if its folder has no file under it.
