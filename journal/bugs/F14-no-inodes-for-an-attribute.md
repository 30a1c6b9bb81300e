# F14: A tmpfs without inodes for an attribute was not called full

Fixed.

**Found by** a tester of the clients (a model), as a lead without a script.

**How it showed.** The restore left the attribute out and exited 1, where a full disk gives 5. The same command was then refused as not empty.

**Cause and fix.** ENOSPC for an attribute counted as that file's own limit if the volume had free blocks. It must now have free inodes too.

**Cost.** Such a restore ends as full, in place of going on without the attribute. The time was not measured.

**Test.** `TestF14_AVolumeWithoutInodesForAnAttributeIsFull`.
