# C92: A restore of many folders all but stopped where each is synced singly

Fixed. A folder that is held open for its sync gives up its place in the pool of open folders.

**How it showed.** Found by a developer of the client, who ran the tests on an overlay after the fix of [C86](C86-overlay-hides-failed-writes.md). A restore of 4,500 folders, 1,500 deep, had not ended after ten minutes. FUSE and network shares take the same way.

**Cause.** Such a folder stayed in the pool's list after it was closed. Past 128 of them, each call closed its own folder at once, opened all of its way again, and went through the whole list at each step.

**Fix.** `pool.take` in `restore/pool_unix.go`.

**Test.** `TestAFolderThatWasHeldOpenLeavesThePool`.

**Cost.** None.
