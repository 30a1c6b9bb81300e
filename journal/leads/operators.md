# Leads on the operator's tools

Testers (models) left these.

| Lead | Verdict | Why |
| --- | --- | --- |
| When two histories meet, fast clocks in the one that erased may pass the last guard of the other's lock. | A bug | [F62](../bugs/F62-fast-clocks-passed-the-last-guard.md) |
| A lone hold on a source may be taken for a repeat of one that the other site released just before the cut. | A bug | [F320](../bugs/F320-repeated-lone-hold-was-released.md) |
| A passed rehearsal vanishes from the report after its site is replaced. | Meant | The new nodes have yet to be rehearsed, and only a failure is kept ([T33](../bugs/T33-failed-rehearsal-forgotten.md)). The manual now says so. |
| A replaced site's refill stood still for 60 to 85 s. | Not settled | Seen in four of nine runs on overloaded cores. Nobody waited for their end. Two more such runs ended, after 18 and 31 s for seven packs. By reading, the count stays at "0 of 7" because `inTurn` reports it only when a copy is queued, and busy cores shrink the refill's window to steps of 2 KiB. |
| A node with a rotten data folder says that the folder belongs to another node. | Not settled | Seen once. It refuses to start, as it should. |
| On disks that another program has filled, `status` says that redactions work, and `redact` exits 5. | Not settled | Seen once. |
| `status` calls a cell that is only refilling short of voters or shards. | Not settled | |
| If the first administrator from the secrets file never connected, a later one may raise no alert. | Not settled | By reading: `enrol.Report` spares the first credential that it meets with the name `admin` and no other role. Any other raises the alert. |
| If `cell add` splits a source after all, through a client of 0.6.0 or while a site is away, the first backup of a series in the new cell raises no ransomware alarm. | Not settled | Not run. Only its size and emptiness are known to be compared across cells (F301). |
| An erasure just after a restart waits up to 10 s while replaced nodes' addresses are silent. | Not settled | It took 8 s once. It comes from the fix of F264. |
| A site's rehearsal result leaves `status` and the metrics while that site is down, which ends its alert. | Meant, by reading | Only that site's leader reports it. The outage has an alert of its own, and a failure is back with the site ([T33](../bugs/T33-failed-rehearsal-forgotten.md)). The manual now says so. |
| An upgrade forgets the failed jobs of machines that are off. | No fix possible | Release 0.6.0 kept them only in memory, so they end before the new program starts. |
| A locked backup that is damaged at both sites keeps `status` at `data-lost`, so every replacement needs `--accept-loss`. | Not settled | No fix was tried. The flag then also waives losses that could be avoided, though never the refusal of a working site ([F383](../bugs/F383-rotten-pack-made-a-site-lost.md)). Read the refusal's list before adding it. |
| With three nodes' folders unwritable, a backup takes over 5 minutes to exit 5. | Meant, by reading | Those nodes answer, so the client repeats the step for the 5 minutes that `backup-reference.md` gives. |
