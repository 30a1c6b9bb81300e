# X1: A site that goes back together with its marks restores erased backups

Open. It cannot be told from a site that lost power and its twin; the argument has not been attacked yet.

**How it shows.** All of a site's machines return to images from before an erasure, state folders included, while no node of the other site is in anybody's reach. The erased backup restores.

**Why no fix is known.** That site's disks, and all that it hears, equal those of a site that was switched off before the erasure and then lost its twin. The first promise obliges that one to restore.
Only a third party, or a person at each start, could tell the two apart.

**How narrow it is.** Marks that stay close the site ([D9](bug-D9-empty-twin-opens-old-site.md)), and a client that reaches the other site takes its word.

**Test.** `TestKnownBug_X1_WholeMachinesGoBackWhileTheTwinIsDown`, expected to fail.
