# H5: An administrator alone read parked backups, and any source while a site was away

Fixed, from format level 4, but for a copy of the source's own credential, which is a known limit.

**Found by** a tester of parking and outages (a model). The other two ways were left by N65.

**How it showed.** A source's only backup was parked, and awaited an officer. An administrator issued a credential for that source with no approval, and read the backup.

**Cause.** The question "has this source any backups?" went to one site, and counted only committed ones. And approvals were records of both sites, so they were waived for recovery credentials during an outage.

**Fix.** Both sites are asked, and parked backups count. While its twin is away, a site records requests and approvals for recovery credentials in its own log (`approvals/alone.go`), by the same rules as any other.
They count only in the life of cell 0 that made them, so no old disk can make a used one good again. The runbook's kit names an officer.

**The option that was dropped.** Keyed records that one site adds would need a new key for each request, which stays for good and is copied to every node.

**Cost.** Outage day needs an officer, or the secrets file, or a `restore` credential made beforehand. A script that issues recovery credentials must handle exit 8. A new machine's invitation needs its source's cell at both sites.

**A kept token or credential.** One from before a source's first backup still read that source. From level 4 a source gets one key without approval, and only while it has no backups (`enrol/sole.go`).
The rule applies when a credential gets its key, at `issue` or `enrol`, and the log checks it again, so that of racing requests one passes. A token's makers cannot approve its spending. Every recovery credential needs approval, since one for a new source could outlast its first backup.
Counting unspent tokens too was dropped: whoever lost a list of 40,000 tokens could then invite those machines again only 400 at a time.

**What is left.** A copy of the machine's own config is the same bytes, so no node can tell it apart. And the first credential of a source needs no approval even if that source will be backed up under a pattern's: counting patterns would make every new machine need an officer wherever one scheduler has `*`.

**Tests.** Those named `TestH5_`, and `TestR29_OnePersonNeverPassesForTwo`.
The recorded check demanded that a lone site ask for no approval. It now demands that the site ask for one, grant it and honour it.
