# P4: A blocked log hung a node, and its clients

Fixed. A node logs through a bounded queue, which drops lines and never waits.

**Who found it.** The review of 0.4.0.

**How it showed.** Two followers' standard error was a full pipe. After an election, up to 8 of 32 `list` commands were still waiting after 100 s.

**Cause.** The logger wrote straight to standard error, in places under the replica's lock.

**Fix.** All that `node` prints goes through a queue of 4,096 lines. When it is full, lines are dropped, and the next one says so. A node that ends waits a second for the reader.
`backup` has a writer for the same trouble, but that one waits five seconds first, which is too long under a lock.

**Tests.** `TestANodeOutlivesTheReaderOfItsLog` (`e2e/operate`), which fails without the fix, and `TestANodesLogNeverWaitsForItsReader`.

**Cost.** A node that is killed or panics may lose its last queued lines. The panic's own text does not pass through the queue.

**Attacked.** Its script passed three times. By reading, the libraries' loggers, the default one and the ballast's all go through the queue. It held.
Pebble's pause after a failed compaction still holds its mutex for a second on a full disk. That delays a flush or a snapshot, and was not changed: without it the compaction spins.
