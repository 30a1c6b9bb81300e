# A35: A config that was used only for rehearsals never renewed, nor learnt of a replaced site

Fixed. Every command that does its work ends by asking for the cluster's map, unless a backup has just been told that its own will do.

**Who found it.** A tester of the operator's tools.

**How it showed.** The runbook's `operator.json` ran `recover --rehearse` with exit 0, before and after a site was replaced. On outage day `recover` exited 5, since the config named only nodes that were gone, or 8, since its certificate had expired. A config that was used only for `status`, `restore ID`, `lock` or `holds` fared the same.

**Cause.** Renewal went by the date and the nodes in the map that the client had, and only some replies say that there is a newer one.

**Fix.** `RenewIfDue` calls `Cluster.CatchUp` first, so no command can be left out.

**Test.** `TestAConfigLearnsOfThemThoughNoReplyNamesTheMap`, which failed 12 of 15 runs without the fix: a client that happens to try the replaced site first asks around for the map. The tester's script passes in both forms.

**Cost.** One more call, which carries the map, in each command but `backup`. It waits 3 seconds at most.
