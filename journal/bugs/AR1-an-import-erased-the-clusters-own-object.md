# AR1: An import erased the cluster's own object

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** An archive had a later object under a key that the importing cluster had too, in a bucket without versioning. The import exited 0, and the cluster's own object was erased. Versions that went into such a bucket outlived a DELETE.

**Cause.** An imported object was committed with the terms of the bucket that it came from, and then overwrote as a PUT does.

**Fix.** It is judged at its commit by the bucket that it enters, under that bucket's fence. One that is not versioned reserves its name, as a put under a condition does, and is refused if the key's present object was put here and is not sure to be newer. The log refuses the commit if the key has changed since.

Teaching the discard and the sweep to spare such a victim was not chosen. The cluster's own object would have stayed, but hidden, and every reader of versions would have needed the exception.

**Cost.** Such an object takes one more trip to the other site. An archive's object that is older than the cluster's own still counts as overwritten, and goes once nothing holds it.

**Test.** The three tests `TestAR1_*`.
