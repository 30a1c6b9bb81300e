# A17: A trail that was rewritten at one site replaced the true one, and verified

Fixed. `audit verify` fails on an edit, a cut or a gap, and on entries that were added to the twin's copy, before a restart and after it.

**Who found it.** The review of 0.4.0.

## How it showed

West's copy of east's trail was edited and its chain mended. At its next start east took that copy and put its own entries after it, and `audit verify` passed. An edit on one node was found in 7 runs of 44.

## Cause

Any difference was taken for old disks, and mended silently. The check read one node of each site.

## Fix

The leader logs how much of its trail the twin has confirmed. Old disks never differ below that. So moved entries are followed by `trail-forked` if they were below it, and by `trail-moved` if not.
Each node follows its own copy for `audit verify`, and gives the hash.

## Test

`TestARewriteAtOneSiteOutlastsNoRestartUnnoticed` and `TestARewriteOnOneNodeIsFoundEveryTime` in `node`.

## Cost

One more entry of the log for each pass that copies the trail. Each node reads its whole copy in a check.

## What was rejected

Failing on every move: a site that serves restores on old disks moves entries rightly. Keeping the own entries in place: if they are the rewritten ones, the true copy would be the one to give way.

**Attacked.** By reading: an edit, a cut or a gap at either site fails the check before a restart, and is recorded after it, and the own site's true entries are never dropped.

## Entries added to the end

That fix left one rewrite that looked like old disks. Every node of west added a release under another name to its copy of east's trail. East restarted, took it for its own lost end, and `audit verify` passed.

A site now signs the last entry of each part that it hands over, with a node's key, which the other site lacks. The twin keeps the newest seal.
Before a site takes entries back, it follows the copy's chain up to that seal. It takes those that the seal does not cover too, since they are evidence and the copies must agree, but records `trail-unsigned` in the same entry of its log.
That fails `audit verify` as `trail-forked` does. It needs nothing of the site's own log, so it also serves on empty disks.

**Tests.** `TestAnEntryAddedToTheTwinsCopyNeverPasses` has five forgeries, which all pass the check without the fix. `TestATrailOfSeveralPagesPassesAfterEachSiteHasBeenCopiedFromTheOther` guards against a false alarm.

**Cost.** A signature and a certificate, some 600 bytes, in each entry of the log that copies the trail. A site that is behind reads the copy twice.
A copy that an earlier release made has no seal until the two sites have first met after the upgrade. A site that has lost entries by then records `trail-unsigned` for them.
Excusing a copy without a seal was rejected: to a site on empty disks, it is the same as one whose seal a forger has taken off.

**Limits.** The seal is proof against an edit of the other site's disks. Whoever has a node's config can call as that node, and have either site record anything. Only `--since` shows a cut of the one copy that is left.
