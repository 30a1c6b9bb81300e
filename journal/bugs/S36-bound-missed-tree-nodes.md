# S36: With very small chunks, a source could pass its quota

Fixed. A chunk in another cell counts as at least 256 KiB.

**Who found it.** A tester of the fix of [S35](S35-quota-needed-every-cell.md), which had caused it.

**How it showed.** With chunks of 1 KiB, a backup of 5.9 MiB of tree from before a quota of 4 MiB did not stop the next.

**Cause.** The bound went by the size of chunks, but a tree's nodes are cut at up to 128 KiB whatever that is.

**Fix.** The bound has a floor, which is what the default size gave already.

**Not covered.** A faulty client can have sent larger chunks before its quota was set.

**Test.** `TestTheBoundOnChunksElsewhereCoversATreesNodes`, which fails without the fix.

**Cost.** None at the default size.
