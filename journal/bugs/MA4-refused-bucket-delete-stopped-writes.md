# MA4: A refused DeleteBucket stopped all writes to its bucket

Fixed in 0.9.0.

**Found by** a tester of the connectors (a model), in a random run of writes and deletions of buckets.

**How it showed.** A DeleteBucket met a first PUT, and was rightly refused. From then on each write to that bucket hung for five minutes and got 503, while `status` was healthy.

**Cause.** The deletion leaves a mark, which the next write takes off through `buckets.keep-open`. That call had no audit entry, and the log refuses a change to a bucket without one, so it had never succeeded. Its caller turned the refusal into *unavailable*, which clients repeat.

**Fix.** The call logs "deletion called off". Its caller passes on as transient only what is transient. A bucket that is stuck needs nothing more than its next write.
The four other changes to records that have no request are all of kinds that need no entry.

A deletion that gives up still leaves its mark, as one that is killed must. Taking it off would need a second way to do the same thing, and could end another deletion's mark.

**Test.** `TestMA4_AWriteCallsOffADeletionThatWasLeftHalfDone`.

**Cost.** One audit entry for each deletion that a write calls off.
