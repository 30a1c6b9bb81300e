# C33: A rollback left a newer ACL in place

Fixed. A file whose stamps prove nothing no longer passes for one that was saved without some attributes.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** A file on tmpfs was given an ACL after an incomplete backup. `--delete` exited 0, and the account still had access.

**Cause.** The fix of [C3](C3-delete-removed-what-was-left-out.md) leaves further attributes on a file with the change time 0. That of [C2](C2-long-write-stays-stale.md) gave the same time to every file on such volumes, and to many recent ones.

**Fix.** Each has a stand-in of its own. An incomplete backup by 0.4.0 cannot tell them apart on tmpfs and some overlays, and there the attributes are spared.

**Test.** `TestAFileWithUnprovedStampsDoesNotPassForOneThatLacksAttributes`.

**Cost.** None. Readers of 0.4.0 take the new value for a time like any other.
