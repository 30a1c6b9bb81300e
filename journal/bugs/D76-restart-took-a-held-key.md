# D76: A leaving node that restarted was dismissed with the only key of a backup that was held back

Fixed. A node stays while such a record names it, whether it answers or not.

**Who found it.** A tester of the fix of [D73](D73-replaced-nodes-took-a-held-key.md).

**How it showed.** Five nodes were replaced, and rightly stayed `leaving`. Each was restarted in turn, and dismissed while it was down. `reinstate` then found the key lost at both sites.

**Cause.** Only a node's own answer kept it, and a silent one counted as empty.

**Fix.** The drain counts the nodes that the record names in the log (`reshape/service.go`), and `status` says what they wait for.

**Test.** `TestR13_StoppedNodesDoNotLeaveWithAKeyThatIsHeldBack` (removed) fails without the fix, and the tester's script passes with it.

**Cost.** A dead node with such a shard stays `leaving` until `reinstate`, or `node remove --accept-loss`.

**Since 0.6.0.** What is marked as removed went with the code that it tested. `TestR13_AKeyThatIsHeldBackMovesOffNodesThatLeave` covers this now.
