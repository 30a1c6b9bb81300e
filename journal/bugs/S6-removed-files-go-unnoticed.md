# S6: Backups were confirmed into a key file or log that had been removed

Fixed. Each sync checks that the file still has its name, and key slots that have lost theirs are put back.

**Who found it.** The review of 0.4.0.

**How it showed.** `slots` was removed under running nodes, as by moving a `key_dir`. Backups were confirmed, `status` was healthy and `check` passed. At the next start the keys were gone.

**Cause.** The slots and the log's segment are used through an open descriptor, and nothing compared that with the path.

**Fix.** `folder.StillNamed` does, after each sync of either file and before anything is confirmed. A log that fails it stops the node, which rejoins as from an empty disk.
The slots are also checked for each report and at a stop.

**What would not do.** Only to restart the node, as first suggested. The open file may be the last copy of its shards, at every node at once, and a restart would drop it. So the node
first appends it to a file of the right name. If that fails it runs on, serves its shards and stores none.

The high-water mark's file got the same check with [D66](D66-mount-with-an-equal-mark.md).

**Tests.** `TestKeysOutliveTheRemovalOfTheirFilesUnderRunningNodes` (`e2e/storage`), `TestSlotsThatLoseTheirNameArePutBackAndStopTheNode` and
`TestNothingIsAppendedToASegmentThatHasBeenRemoved`. The first fails without the fix; the others test its parts.

**Cost.** Two `stat` calls for each sync.

**Attacked.** A file that is cut short, and not removed, went unnoticed: [S20](S20-lacks-that-passed-for-healthy.md).
