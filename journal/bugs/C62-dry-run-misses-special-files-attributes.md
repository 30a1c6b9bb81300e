# C62: A dry run missed the attributes of symlinks and special files

Fixed. It lists them as `metadata`.

**How it showed.** Found by a tester of the client, by reading. A FIFO whose ACL the real run would remove was not listed.

**Cause.** Attributes were read only through an open file, and those kinds are never opened.

**Fix.** They are read by name, as they are set.

**Cost.** A dry run also reads the attributes of special files. No time was measured.

**Test.** `TestADryRunSeesTheAttributesOfASpecialFile`.
