# T29: After a state disk was mounted again, erasures failed while `status` said "Healthy"

Fixed. Every 5 seconds a node writes its high-water mark and looks at its path. `status` shows a failure, and the node starts again if another file is there.

**Who found it.** A tester of the fix of [T25](T25-failing-state-folders.md).

**How it showed.** Three nodes' state disks failed, and were mounted again. Every `erase` still exited 6 until the nodes were restarted.

**Cause.** The mark kept its descriptor on the dead mount. `status` went by another file, which was opened afresh.

**Test.** `TestAMarkTellsAFailingDiskFromOneThatIsMountedAgain` fails without the fix.

**Cost.** One restart.

**Failed attempt.** Moving the descriptor to the new file gave [D65](D65-late-mount-lost-its-marks.md).
