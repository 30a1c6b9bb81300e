# A20: A machine's hard link drew another source's file into a case

Fixed. A hard link that was seen in one source counts in another only for a file that begins with the same bytes.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** A machine saved a case's path as a hard link of `/srv/ledger`, with the size and time of another source's file of that name. That source's backups were then `due`, and `case redact` would have removed the file.

**Cause.** A case knew a link by its path, size and time, all of which are a client's word.

**Fix.** It also keeps short hashes of the link's first chunk, and of the source that showed it. One of the two must match. Links that 0.4.0 learnt count as before.

**Test.** `TestAMachinesHardLinkDrawsNoOtherSourcesFileIntoACase`, which fails without the fix. A second source with the same file is still found.

**Cost.** 16 bytes for each link, and for a long file the reading of its first nodes of extents. A machine that has a file's first chunk, its size and its time can still draw it in, and `case open` prints the name.
