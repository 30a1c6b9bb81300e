# TD1: Doubt about disks crowded a rack, and `status` said healthy

Fixed. No release had the first cause, which came with the fix for [WD1](WD1-backup-made-on-wrong-disks.md).

**Who found it.** A tester (a model), who tried that fix.

**How it showed.** In three racks of three nodes, four disks had been swapped and not yet accepted. Half of the new packs got three shards in one rack, with every node up.
`status` was healthy, yet without that rack the site could not restore 9 of 30 backups.

**Cause.** Placement put doubt before racks, and favoured two nodes in doubt whatever their racks. And a new pack started an audit only if a node was gone or crowding was already known, so nobody looked for ten minutes.

**Fix.** Racks come first. Each rack's sure nodes are counted before its others, so a node in doubt is chosen only where its rack has fewer than two sure ones. That takes the fewest that the racks allow.
Where the racks are crowded in any case, doubt still comes first. A pack that is logged with a crowded stripe starts an audit on every node.

The tester's patch only put a rack's third node last. That keeps the racks too, but the two favoured nodes may be wasted on racks that do not need them, and then a third is needed.

**Tests.** The two `TestTD1_` tests of `repair` fail without the fix.

**Cost.** Where the racks need three or more nodes in doubt, a pack gets them, and is exposed as in WD1 if those disks are the wrong ones at both sites. Swapped disks are far more common than wrong ones.
While three or more are in doubt, one whose rack has two sure nodes takes no new shards. Each crowded pack may bring on an audit, at the usual pace of audits.
