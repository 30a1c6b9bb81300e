# F55: An erased object could be read from its hidden parts

Fixed.

**Found by** a tester of the clients and connectors (a model).

**How it showed.** A multipart upload was completed while its bucket was held. After the release, `erase` exited 0, and `cat` of a part still gave the object's bytes.

**Cause.** A held part is hidden in place of being erased, and expires about `max-skew` later. No listing has hidden parts, so nothing erased them with their version.

**Fix.** The home of a version discards its parts, by the log's own table, before it logs the erasure.

**Cost.** Such an erasure waits for the parts. Those from before `upgrade finish` are not in that table, and still go only by expiry.

**Test.** `TestF55_AnErasureTakesThePartsThatAHoldHadKept`.
