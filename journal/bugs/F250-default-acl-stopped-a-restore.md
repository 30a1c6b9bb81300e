# F250: A default ACL on the destination stopped an ordinary user's restore

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** Under `setfacl -d -m u::rw`, the restore exited 1 with "permission denied".

**Cause.** The ACL cut the mode of the restore's hidden folder.

**Fix.** The folder is unlocked as it is opened.

**Cost.** None.

**Test.** `TestF250_AUserRestoresUnderADefaultACLThatGivesNoSearchRight`.
