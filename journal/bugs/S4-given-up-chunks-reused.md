# S4: Repair gave up dead chunks, and a later backup reused them

Fixed. What repair cannot get is logged, slot by slot, and no upload can have it.

**Who found it.** The review of 0.4.0.

## How it showed
West repaired lost disks without some chunks that east had reclaimed. East went back to disks that still kept them. A new backup found them
in the index and was saved. `status` was healthy, and west could not restore it.

## Cause
The waiver was a note in one node's memory, on the ground that the twin would refuse any claim. That held only while the twin never went back.

## Fix
Repair logs the slots as missing before it stores a shard without them, and claims miss on them. Waivers are gone. The leader asks the catalogs whether a
backup reaches a missing slot, and asks again each minute. It also goes on seeking the slot at both sites.

Judging by the twin's directory, as before, was rejected: a twin that lacks a pack may have reclaimed it or lost it, and only the catalogs can tell which.

## Test
`TestR21_NoUploadGetsDeadChunksThatRepairGaveUp` in `internal/stores/repair`, which fails without the fix.

`TestAChunkThatTheTwinHasIsNotLostWithTheRestOfItsPack` made its lost pack by marking a dead chunk, which no longer counts as a loss. It now loses a live chunk
at both sites, and rots a second by its bytes and not by its place in the file. Repair no longer waits ten minutes for such a pack, so the test
holds it up by stopping three of the twin's nodes. Its assertions are the same.

## Cost
Commands of the pack directory have version 2. While a cell has missing slots, each catalog scans its refsets about once a minute, for a thirtieth of the time at most.

**Attacked.** Erased data was backed up again between rollbacks and repairs. It held. With the lost disks' nodes dead and not emptied, repair never gave dead chunks up: [S18](S18-silent-nodes-held-up-repair.md).
