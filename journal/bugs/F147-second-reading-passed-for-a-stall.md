# F147: A large device's second reading passed for a stall

Fixed.

**Found by** a tester of the fix of [I6](I6-image-or-stream-saved-torn.md) (a model), by reading. That fix caused it.

**How it showed.** The agent and the packaged unit end a backup that gets no further for six hours. A device whose second reading takes longer would never be saved. It was not run for that long.

**Cause.** Only bytes that went into the backup counted as progress.

**Fix.** Second readings, the reading of a command's input and the proof of an export's zeros repeat the last count as they get on.

**Cost.** `Progress` is called more often.

**Tests.** `TestF147_ASecondReadingShowsThatItGetsOn` and `TestF147_ReadingThatSavesNothingIsNoStall`.
