# T31: A test of exFAT failed now and then

Fixed. The test mounts a copy of its volume to see what is on it.

**How it showed.** Found by a developer of the client. As root, `TestDeleteKnowsOtherSpellings` read a file's old bytes in 12 of 3,000 runs on a busy machine.

**Cause.** The test remounted its volume to drop the kernel's cache. A mount namespace that another program had made meanwhile kept the first mount alive, so the second got the same cache. With such a namespace made on purpose it failed 5 times of 5. The restore was right.

**Fix.** The second mount is of a copy of the device. The assertions are as they were.

**Test.** That one passed 5 times of 5 with the namespace, and 1,500 times without.

**Cost.** None.
