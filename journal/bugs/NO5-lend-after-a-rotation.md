# NO5: Replaced nodes could not lend after a rotation

Fixed, at any format level. It takes one more step of the operator.

**Found by** a tester (a model), on real programs.

**How it showed.** West was replaced, the master secret was changed, and east proved to have rot. The lenders that `status` advised gave nothing, and no program said why.

**Cause.** A rotation shuts out every node key that did not answer it. The lender dropped that error, and `node config` made no config for a node that had left the map.

**Fix.** `node config FILE --lend` gives a replaced node's config a new key, signed by the present secrets. It adds no secret to it. A lender logs the refusal, and names that command.

| Option, only reasoned | Why not |
| --- | --- |
| Let any replaced node's key lend | Whoever has the old secret can make such a key. A survivor that has lost a chunk takes a lender's word for it, so he could fill the gap with noise. |
| Refuse a rotation until the copy is whole | A copy can take weeks, and the loss of hosts is just when a rotation is urgent. |

**Tests.** The tester's script starts the old configs, and so still fails. With the new step it passes. `TestNO5_ReplacedNodesLendAfterARotation` checks that the old keys stay out, and that the new ones bring the backup back.

**Cost.** None.
