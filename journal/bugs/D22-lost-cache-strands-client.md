# D22: A client that lost its cache could not find replaced sites

Fixed. A client writes the cluster's nodes into its config once that lists one which is gone.

**Who found it.** The review of 0.4.0.

**How it showed.** After both sites had had new hardware, a machine whose cache was deleted got exit 5 from a healthy cluster, until it enrolled again.

**Cause.** A newer map went only into the cache. The config got one at its renewal, every 180 days.

**Fix.** `RenewIfDue`, which every command that does its work ends with, also brings the config's map up to date. It reads the file again first, so that it undoes no renewal. A config that is never used can learn nothing, so the runbook has the kept ones used after a replacement.

**Test.** `TestAConfigLearnsOfNodesThatReplaceItsOwn`, which fails without the fix.

**Cost.** A config that cannot be written gives a note after each command, from the time that a node of it is gone.

**Attacked.** By reading only. Nothing came of it.
