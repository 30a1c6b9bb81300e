# F123: A restore did not sync all the folders that it made for its destination

Fixed.

**Found by** a developer (a model), by reading.

**How it showed.** A restore to `a/b/c` that made all three synced only `b`. A power cut after exit 0 could then lose the name `a`, on a file system that does not order such changes. No power cut was tried.

**Cause.** Only the destination's own parent was synced, and not at all by a resume.

**Fix.** A restore that made its destination, or resumes, syncs every folder above it on that volume. Counting the folders that it made would miss those of an earlier try, or of a recovery beside it.

**Cost.** One sync for each level.

**Test.** `TestF123_EachFolderThatIsMadeForTheDestinationIsSynced` counts the syncs.
