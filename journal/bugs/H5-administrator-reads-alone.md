# H5: An administrator alone read parked backups, and any source while a site was away

Partly fixed. Both of those are, from format level 3. A token or a credential that he has kept from before a source's first backup still reads it.

**Found by** a tester of parking and outages (a model). The other two ways were left by N65.

**How it showed.** A source's only backup was parked, and awaited an officer. An administrator issued a credential for that source with no approval, and read the backup.

**Cause.** The question "has this source any backups?" went to one site, and counted only committed ones. And approvals were records of both sites, so they were waived for recovery credentials during an outage.

**Fix.** Both sites are asked, and parked backups count. While its twin is away, a site records requests and approvals for recovery credentials in its own log (`approvals/alone.go`), by the same rules as any other.
They count only in the life of cell 0 that made them, so no old disk can make a used one good again. The runbook's kit names an officer.

**The option that was dropped.** Keyed records that one site adds would need a new key for each request, which stays for good and is copied to every node.

**Cost.** Outage day needs an officer, or the secrets file, or a `restore` credential made beforehand. A script that issues recovery credentials must handle exit 8. A new machine's invitation needs its source's cell at both sites.

**What is left.** The administrator hands each machine its first token. A copy that he keeps is the same bytes, so no node can tell it from the machine's.

**Tests.** Those named `TestH5_`, and `TestR29_OnePersonNeverPassesForTwo`. `TestKnownBug_H5_AKeptTokenReadsASourcesLaterBackups` shows what is left.
The recorded check demanded that a lone site ask for no approval. It now demands that the site ask for one, grant it and honour it.
