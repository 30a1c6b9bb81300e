# N17b: Pebble panicked when a disk lost power

Fixed. A failed sync of a store's folder now ends the node with a message, as a failed write of its manifest does. No data was lost or wrong.

**Found by** a model that went through the known issues, limits and leads of 0.5.0.

**How it showed.** A run of [power cuts](../power-loss.md) noted that Pebble had "panicked a few times on an index", and kept no trace.
Eight nodes of 0.5.0 on ext4 and XFS were cut 14 times under load, once they were healthy, with no panic. Cut 40 times within 0.6 s of their start, they panicked 3 times, each at the same line.

**Cause.** A store's first change after a start begins a new manifest, and moves a marker file to it. If the folder's sync then fails, Pebble panics on purpose, on whichever goroutine it is.
So the panic came from the disk that was failing, not from what the cut left behind. An index flushes as it starts, which is why it was the one that was seen. The other stores could do the same.

**A wrong guess.** A torn manifest after the restart was suspected, since one had made a compaction panic before. Every store opened after these cuts, and `check --read-data` passed.

**Options.** Recovering from the panic cannot work, since it may be on one of Pebble's own goroutines. Leaving it is safe, since the process had to end anyway, but it looks like a bug in the index and hides real ones.
So Pebble gets a file system on which that sync never returns an error: the store fails instead. That also ends the retries after other failed syncs of the folder, whose later success proves nothing.

**Test.** `TestADiskThatFailsAtAnyCallCausesNoPanicAndLosesNoSavedState` fails each call of two runs of a store in turn, once and for good. It then cuts the power, and demands a whole state that has all that was saved.
Without the fix it panics. With it, 60 more cuts of the eight real nodes gave no panic, and two ends with the new message.

**Not covered.** Torn writes, btrfs and ZFS.

**Cost.** None.
