# C64: A file on tmpfs that was written through a memory map while it was read was not marked as torn

Fixed. Such a file is read again, and is torn if it keeps changing.

**Who found it.** A tester of the clients, by reading; a developer then showed it.

**How it showed.** Suspected by a tester of the clients, then shown in a test. The backup exited 0, and could hold a mix that the file never had.

**Cause.** A change during a reading is seen in the file's times. A page on tmpfs is never clean, so a write to a mapped one does not move them.

**Fix.** Where pages cannot be made clean, each reading is followed by a second, which must find the same bytes and holes. Two names of such a file that differ are torn too.

**Test.** `TestR17_AFileThatIsWrittenThroughAMapWhileItIsReadIsReadAgainOrTorn`.

**Cost.** Files on tmpfs, and in an overlay's layers on tmpfs, ZFS or squashfs, are read twice. Each stretch of data in one takes 40 bytes of memory meanwhile.
