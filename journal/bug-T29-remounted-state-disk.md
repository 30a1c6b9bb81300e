# T29: After a state disk was mounted again, erasures failed while `status` said "Healthy"

Fixed. The node opens its high-water mark by its path and writes it again every 5 seconds, and `status` shows that write's error.

**Who found it.** A tester of the fix of [T25](bug-T25-failing-state-folders.md).

**How it showed.** Three nodes' state disks failed, and were mounted again. Every `erase` still exited 6 until the nodes were restarted.

**Cause.** The mark kept its descriptor on the dead mount. `status` went by another file, which was opened afresh.

**Test.** `TestAMarkMovesToTheFileThatHasItsPath`.

**Cost.** None: this write takes the place of the other.
