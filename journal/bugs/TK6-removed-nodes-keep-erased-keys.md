# TK6: Removed nodes took the keys of erased backups with them

Fixed, unless nodes that are down are removed together. No release had it.

**Who found it.** A tester (a model), who attacked the fix for [KE1](KE1-rolling-start-destroys-keys.md) on real programs.

**How it showed.** A site refilled on empty disks, so all its nodes were in doubt. Four live ones were replaced in turn. Up to 25 of 60 backups that were then erased had four shards of one secret on the removed disks.

**Cause.** A leaving node kept its replaced shards like any other, and was dismissed with them.

**Fix.** The cell never reads a removed node's shards, so they protect nothing. When the leader asks a drained node to leave, the node destroys each whose successor opens the key from any nodes, in doubt or not. The leader waits until it has none left, but for those of lost keys.
To wait for the doubt to end would hold up a replacement for a week. To destroy them when the drain begins would take them from an operator who gives back the right disks meanwhile.

**Test.** `TestTK6_NodesInDoubtLeaveWithNoKeyShard`.

**Cost.** A dismissal waits while the node reads the successors. A leader of 0.8.0 waits only for the first ten seconds of that.

**Nodes that are down** keep what they had. So once fewer than four of a kept secret's holders are members, the others destroy it, since no disk that returns could make it of use. At most three shards then leave. `TestTK6_NodesThatAreRemovedWhileDownTakeNoKeyWithThem` fails without that.

**What is left.** The third and the fourth holder may be down together. To destroy the secret when the second leaves would close that, but its last four shards may be all that the right disks have. `TestKnownBug_TK6_` shows it.
