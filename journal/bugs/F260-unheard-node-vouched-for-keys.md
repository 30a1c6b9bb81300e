# F260: A replacement took silent nodes to have their key shards

Fixed.

**Found by** a tester of the fixes to sites (a model), by reading. The test showed it; it was not run on real processes.

**How it showed.** Three of the survivor's six shards of a key had rotted unread. If their nodes did not answer one of two questions in time, `site replace` shut out the only site that had the key.

**Cause.** The check went by the cell's status. That waits 500 ms for a node to name the shards that it lacks, and counts none against one that is late, or that missed the request to read its slots.

**Fix.** A node vouches for a shard only if it has just read its slots and named all that it lacks (`keys/lastcopy.go`). A key for which fewer than four vouch is opened, and one that does not open stops the replacement.

**Weighed.** Counting a silent node's shards as lost would raise false alarms, after which operators reach for `--accept-loss`.

**Cost.** One walk through the cell's backups. A refusal comes ten seconds later, for the sake of nodes that are just starting.

**Test.** `TestR8_ANodeThatIsNotHeardDoesNotVouchForItsKeyShards`.
