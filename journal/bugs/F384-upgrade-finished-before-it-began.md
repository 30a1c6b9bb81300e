# F384: `upgrade finish` exited 0 while every node ran the old release

Fixed, in the client.

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** The package was installed and no node was restarted. The command printed "The cluster is at format level 2" and exited 0.

**Cause.** The nodes compared their levels only with each other.

**Fix.** The client first asks for the status, and exits 1 if no node knows its own level. It looks beforehand and not at the reply, since the old nodes could have raised the level by then.

**Cost.** One more call. An earlier upgrade can be finished only by a client of that release.

**Test.** `TestF384_AnUpgradeThatNoNodeHasBegunIsNotFinished`.
