# D6: Starting a running node again zeroed part of its log

Fixed. A node locks its data, key and state folders before it writes anything.

**Who found it.** The review of 0.4.0.

**How it showed.** `lockvault node` was run for nodes that were running. Each exited with an error, and all looked well. After the next restart, 7,766 of
11,857 backups were gone at both sites.

**Cause.** A start reads the log's newest segment and writes it back. That came before Pebble's lock, the only one there was, so what the live node had appended
in between became zeros. The key slots and the high-water mark were touched before the lock too.

**Fix.** `claimFolders` locks a file in each of the three folders first, and the node holds the locks until its process ends. It also tries the lock of the cell's
state, which is all that a running node of 0.4.0 holds, so the new program cannot damage an old one's log either. The other way round, the old program
refuses the folder at its first read ([D7](D7-old-release-on-new-folders.md)).

**Test.** `TestANodeWritesNothingToFoldersThatAreInUse` watches every write of the second process. Without the fix it sees the slots, the mark and the log written.

**Cost.** Three empty files. A state folder that cannot be locked for any reason but another process is still done without.

**Attacked.** Read for writes ahead of the locks, and between two lives. None was found.
