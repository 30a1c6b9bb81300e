# F380: A backup that was parked at a site out of reach was said not to exist

Fixed, in the client.

**Found by** a developer who read the manual against the programs (a model).

**How it showed.** West parked a backup during a cut, and then stopped. `restore` and `hold` with the backup's ID exited 4, "no such backup", although it existed and was committed later. That was seen on real processes.

**Cause.** East had neither a record nor a tombstone, and answered as for any unknown ID. The client asked west, and took its silence for agreement.

**Fix.** The ID names its home. Unless most of the home's nodes answer, a denial stands only if the node has a record of how that ID ended (`checkNotParked`). The start of an ID that matches nothing exits 5 while either site is silent.

**Cost.** While a site is away, a mistyped ID or that of a failed backup can exit 5 too, after some seconds. A client of 0.6.0 still exits 4.

**Options.** A check at the node would serve old clients too. It would miss the moments after a reunion, when the sites are in touch and the backup is not yet committed, unless every denial asked the twin.

**Test.** `TestF380_ABackupThatIsParkedOutOfReachIsNotSaidNotToExist`.
