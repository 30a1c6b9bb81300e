# C43: One of thousands of mounts can go missing unnoticed after a stream

Open. It takes a source with over 2,048 mounts beyond the first 8 KiB of their paths, whose last backup was a stream or of other paths.

**How it showed.** With 2,400 mounts, a backup, a stream of the same source, and the last mount gone, the next backup exited 0.

**Cause.** [C18](bug-C18-missing-mount-unnoticed.md) finds such mounts in the last backup's tree. A stream has no such tree, and carries on only the manifest's paths and digests.

**What was tried.** Digests, and then marks in the tree; both are in C18. A manifest has no room for more.

**Not tried.** Having the gateway hand over the last backup that has those paths, or carrying on a count of the mounts that had no room. Each changes the protocol.

**Test.** `TestKnownBug_C43_OneOfThousandsOfMountsIsMissingAfterAStream`.
