# Y3: Without a quota, one machine can fill the cluster with locked data

Open.

**Found by** a developer (a model), among the manual's warnings.

**How it shows.** A machine backs up noise with `--lock 7y` until the cluster is full. Other machines' backups then exit 5, and nobody can erase the noise. No saved backup is lost.

**Cause.** A new cluster has no quota, and a machine's credential may lock for seven years unless it is given a limit.

**What was weighed.** Nothing was built. A default share of the capacity would refuse the backups of a small cluster with one large database, and of any that is upgraded with such a source.
A shorter default limit on locks would refuse the seven-year backups that are the product's purpose. Having `init` demand a quota, or an explicit none, is left to try.

**Test.** `TestKnownBug_Y3_OneMachineFillsANewClusterWithLockedData`.
