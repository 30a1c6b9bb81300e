# C98: A scrambled link was saved beside a file whose key was cached

Fixed. In an encrypted folder whose volume lacks the key, a target that begins as a scrambled one does is unreadable.

**How it showed.** Found by a tester of the fix of C96. The key was in a user's session keyring, and the user had read a file but not a link beside it. Root's backup saved the scrambled target and exited 0. A rollback put that over the good link.

**Cause.** A file that opened was taken for proof of the key, but Linux caches keys by inode.

**Fix.** `plainTarget` in `source/keyless_linux.go` refuses a target that begins with a folder hash of zero, `AAAAAAAAAA`.

**Limits.** Before 5.6, Linux did not write that hash in a link's target, so only the rule of C96 holds there. That was not tested.

**Test.** `TestAnOpenFileDoesNotVouchForTheTargetOfALink`, which needs root.

**Cost.** Under a key in a session's keyring, a real target of that form is named as unreadable.
