# L60: A read of key slots could use their file after it was closed

Fixed. Closing the slots waits for the reads under way, and later ones are refused.

**Who found it.** A developer, from a recovered panic in the log of a test that passed.

**How it showed.** A node that was stopping still served a fetch of key shards. The tests' file system panics at such a use. A real one gives an error, which the slots took for a fault of the disk. No answer was wrong.

**Cause.** Writes and inspections looked whether the slots were closed, and reads did not.

**Fix.** `slotFile.read` holds a shared lock that `close` takes. A refused read counts as silence, and not as a missing shard.

**Test.** `TestAReadThatOutlivesTheSlotsIsSilenceAndNoFaultOfTheDisk` panics without the fix.

**Cost.** A node that stops waits for a read of its slots, as it does for a write.
