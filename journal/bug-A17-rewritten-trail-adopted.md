# A17: A trail that was rewritten at one site replaced the true one, and verified

Partly fixed. `audit verify` fails on an edit, a cut or a gap, but entries that are added to the end of the twin's copy pass once their site has restarted.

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
One rewrite is not told from old disks: entries added to the end of the twin's copy. `audit verify` fails on them until the first site restarts, which then takes them for its own lost end, if it has recorded nothing since. A site that has lost its log has nothing to compare them with.

## What is open

`TestKnownBug_A17_AnEntryAddedToTheTwinsCopyPassesAfterARestart` in `access`: every node of west adds a release under another name to its copy of east's trail. East loses power and nothing else.
It then lists that entry as its own, and `audit verify` passes. By reading, `--since` passes too, since the trail only goes on.

**Left to try.** Have each site sign the end of its trail as it copies it, with a key that the other site lacks, and take back only entries up to a signed end.
That also serves a site that has lost its log. It changes the format of the copy, and is worth only as much as that key is out of the other site's reach.
A cheaper step is an entry that says how many were taken back, which `audit verify` would print.
