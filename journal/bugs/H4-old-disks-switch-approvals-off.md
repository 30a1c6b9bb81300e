# H4: Old disks switched the approvals off

Fixed. The first half needs format level 3.

**Found by** a tester of old disks (a model), with two scripts.

**How it showed.** Both sites started on data folders from before the first officer. They were healthy, and an administrator alone made a credential that reads everything.
And a cell 0 on disks from before the second officer, without its twin, let Alice release Bob's hold in another cell.

**Cause.** Officers were counted in the registry, which no mark covers. A verdict that wrote nothing was given by any cell, whether or not it had met its twin.

**Fix.** Each officer's name is a keyed record, made before her certificate leaves the cluster (`enrol/officers.go`). Both sites' marks cover it, and every node keeps it in its state folder.
The first site's leader makes any that are missing, as after an upgrade. A cell that has not met its twin gives no verdict.

**Options that were dropped.** Marking the `credential-issue` entry would let it reach the second site's trail before that site had the record. Marks alone would let an administrator's `site accept-old` switch the rules off.

**Cost.** A new officer takes one more change at both sites, and has one more entry in the trail. While the first site's cell 0 has restarted and its twin is down, officers' erasures exit 5 in the other cells too.

**What is left.** An officer who is made from the secrets file counts only once the cluster has met her.

**Tests.** `TestH4_OldDisksDoNotSwitchApprovalsOff` and `TestH4_ACellThatHasNotMetItsTwinWaivesNoApproval`.

**What the first fix missed.** After `site accept-old`, a tester of the fix (a model) revoked the forgotten officers by name with no approval. That now goes by their keyed records too. A forgotten serial has no name to go by, which has not been tried.
