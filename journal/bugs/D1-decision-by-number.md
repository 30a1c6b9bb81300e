# D1: A decision was matched to an intent by its number

Fixed. Intents have names, both sites keep them with the outcome, and only an equal name settles or repeats a decision.

**Who found it.** The review of 0.4.0.

## How it showed

- East died with an erasure logged as number 2, started on empty disks, and a lock for seven years became number 2. When the real disks
  returned, the lock's decision settled the erasure. The backup went at both sites.
- An erasure was cancelled, west was rebuilt, and east went back to disks that held the intent. The erasure was carried out, under a hold.
- A commit met the tombstone of its own abort, also number 1. East listed a backup whose client had been told that none was made.

## Cause

`decide` and `adopt` compared only `Sequence`, which a cell uses again after it goes back. Only the twin kept the last refusal, and adoption
dropped it, so "no refusal" also meant "not known". Numbers that the home alone used up could outrank a change that the twin had made.

## Fix

`catalog/history.go` and `catalog/decide.go`; docs/formats/catalog.md has the rules.

- The name is a digest of the intent, whose request ID is random. A stored random field would have left the open intents of 0.4.0 without one.
- A record counts the twin's decisions and keeps the last 16 names. That tells "further on" from "went another way", where it keeps the holds of both.
- Each `decide` carries the home's record. A twin that is behind takes it up first, and one that is ahead returns its own in place of a decision.
  Only a restarted cell compares, so without this the running one would never learn.
- A record without names settles an intent only if it shows the effect: a tombstone of that request, or that very lock.
- The twin refuses a commit whose ID it has buried, and each absent member of a group that it has aborted. The home withdraws them.
- Two commits of one upload, in two histories, differ in `order`. The one that the twin decided replaces the other.
- A twin whose disks return with a change that it had made, and that the home went on to cancel, takes it back.
- A client hears "no backup was made" of a commit in doubt only once the twin has logged the abort. Without the twin that is now exit 6.

## Tests

`catalog/history_test.go`. Eight of its tests fail when decisions and adoptions go by number. Those with `named false` use records and decisions as 0.4.0 made them.
`TestR5_ACommitIsDeniedOnlyOnceTheTwinHasLoggedItsAbort` in `node` covers the last rule.

## Cost

A summary grows from 25 to 33 bytes, a changed backup's record by up to 134 bytes, and each change's `decide` by the backup's holds.
The old rules stay in `catalog/numbered.go`, so that old log entries replay as they did.

## What failed

- Keeping the names in every tombstone broke the limit on what an ended backup leaves behind. They go when the removal is finished.
- A model with late and repeated commands ran 9,000 seeds: one site going back, both in turn, and disks put forward. No backup or lock was lost.
  In 24 seeds a message from a lost history landed after the receiver had gone back too, with its fence. A cell must move its own fence when it compares.
- The simulation's planted bug `TwinLetsGo` ends a group at the twin ahead of its commit. The twin now refuses that commit, so 350 seeds found no broken promise.
  The planted bug now also has the commit matched by number, which gives it its old effect.
- Names alone left `failed-backup-returns-committed` failing, now at both sites. The home told its client of the abort, and was killed before the twin had heard.

**Attacked.** `TestR5_AnInterruptedChangeEndsOneWayWhateverDisksReturn` in `olddisks` stops a backup, erasure, redaction, hold or release at each of four crossings, with a client that waits or gives up.
It then deals either site empty, old and returning disks in 20 orders, some with a later change between them. `-every-mix` runs all 960, of which over 800 have been run. They found a cancelled copy that came back ([D29](D29-two-tries-of-one-removal.md)), and nothing else.
With a lock as the change, one that the twin had logged returns with its disks, though the home has cancelled it. That is [L31](L31-cancelled-lock-returns.md).
A site that keeps running while its twin gets newer disks was [D30](D30-twin-ahead-of-running-cell.md).

The scripts `commit-settled-by-its-abort` and `failed-backup-returns-committed` wait for the home to list a pending commit, which it [no longer does](L12-uncommitted-backup-listed.md). That test's first two cases replace them, with the same disks in the same order.
