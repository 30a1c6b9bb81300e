# Saved marks

## The problem

A leader kept each generation's union only for its own term. The next one read every refset again, which by arithmetic takes 60 to 95 minutes
in a cell that keeps every night for seven years, even [as differences](refsets-as-differences.md). No erased byte leaves a disk of the site meanwhile.

## The options

None but the last was built.

| Option | Verdict |
| --- | --- |
| Every voter marks for itself | No format and no copying, but five times the CPU, and an expiry has all five read a generation again. |
| The unions go into the log | The store's checksums would cover them, and they would go back in time with the catalog. But a union is about half as large as its generation's refsets, and every node of the cell would store it on flash. |
| Files that name the log's life and an index | A life changes whenever a whole cell restarts, which is when the files are needed most. An index alone proves nothing after old disks. |
| **Files, and a record of their checksums in the log** | Chosen. The record is small, and goes back in time with the catalog. It also tells the other voters what to copy, and which files to remove. |

A record is made from a snapshot of the log that it is then proposed to, and no command of a node passes into a later life (R16). So a state that has the record follows from that snapshot.
As a second guard, a member of the generation must have the record's last index.

Runs never change, so a later save writes only the new ones. A file is read through when it is opened. Checking pages only as they were used would have failed each cycle on the same rotten page.
A union that was begun because of a loss is not saved until it has lasted one more cycle, since expiry may go on for hours.

## What it gains

`TestANewLeaderReadsOnlyWhatWasFiledSinceTheMarksWereSaved` counts the packs that a new leader reads: 1 where it read 21. In a real cell it reads at most a million for each generation, which is under a second.
It was not timed in a large store. The simulation's 21 usual seeds copy about 3,000 files through their faults, and check after each change that nothing which a backup reaches has been reclaimed.

## What bounds it

- **An expiry still has one generation read again:** one in 28 after seven years, and up to 91 of 150 nights.
- **Finer unions would not help large machines.** By the model, a quarter's refsets name about 600,000 packs and their union 320,000. Every cycle sends each union to the cells that hold the packs,
  which merge it at about the cost of marking. So the cycle itself costs half of what marking everything does, and unions for shorter times would only make it longer. What is left is the cycle that follows the store: see [cleanup](cleanup.md).
- **Marking is no part of a small night's cost.** In a night of 12 machines with real trees, in which 12 backups were erased, the two sites' four markings took 4 ms of the nodes' 2,040.
