# Leads on holds, approvals, credentials and the audit trail

| Lead | Verdict | Test, bug or reason |
| --- | --- | --- |
| With only cell 0's pair cut, other cells expire backups while a hold on their source cannot be made. | Not as written, but three neighbouring faults did that. Fixed. | [F180](../bugs/F180-expiry-while-no-hold-can-be-made.md) |
| A hold that exits 1, as standing already, may go later. | Shown, and fixed. | [F181](../bugs/F181-standing-hold-was-released-elsewhere.md) |
| `takeUpKeptHolds` settles for fewer answers than the marks do. | Shown, and fixed. | [F182](../bugs/F182-lost-hold-on-silent-nodes.md) |
| A revocation in a cut without `--site` makes all parked backups await an officer. | Shown, and fixed. | [F183](../bugs/F183-plain-revocation-spared-nothing.md) |
| A repeat can skip the marks, in approvals and keyed records. | Shown, and fixed. | [F184](../bugs/F184-repeat-skipped-the-marks.md) |
| A protection is confirmed although its digest was not stored. | Shown, and fixed. | [F185](../bugs/F185-protection-without-its-digest.md) |
| Two histories' erasure passes in one slot both count as free. | Shown, and fixed. | [F186](../bugs/F186-erasures-of-two-histories-were-free.md) |
| An invitation's request leaves out `--valid-for`. | Shown, and fixed. | [F187](../bugs/F187-approval-of-any-tokens-life.md) |
| An administrator can issue a credential under an officer's name. | Shown, and fixed. | [F188](../bugs/F188-officers-name-taken.md) |
| A suspended administrator got a recovery credential from a site as it woke. | Shown, and fixed. | [F189](../bugs/F189-woken-site-issued-for-a-suspended-administrator.md) |
| What a lone cell may say is kept in lists by hand. | Shown, and fixed. | [F190](../bugs/F190-replaced-site-answered-queries.md) |
| A node's memory lets a thief pose as a node for 7 days. | Fixed. | [F191](../bugs/F191-ticket-keys-outlived-a-node.md) |
| A source whose only backup is held back gets a credential without approval. | Shown, and fixed. | `serveAnyBackup` counts those. The test of [F193](../bugs/F193-last-guard-missed-lone-holds.md) checks it. |
| A check of the trail reports a difference after a repeat has moved twice. | Shown, and fixed. | [N16c](../bugs/N16c-removal-audited-twice.md) |
| Two histories may each record one `credential issue` (N72). | No bug. | Each history did issue it, at its own time, and signed a certificate of that date. Both entries are true, and a `trail-moved` follows them. |
| A job whose `keep` was approved can get other paths. | Fixed earlier. | [H12](../bugs/H12-approved-keep-serves-any-paths.md) |
| An administrator who is suspended at one site revokes machines for good at the other. | It can happen in a cut, and has no fix. | The other site cannot tell this from an outage, in which it must take revocations. No backup is lost, and the machines can enrol again. |
| A name that was revoked before spares no parked backup at its next revocation. | It happens, on the safe side. | The backups are kept, and an officer admits them. The manual says so. |
| A hold at one site, or its marks, are lost with the state folders of half of the cell. | A limit. | That is [X1](../bugs/X1-whole-machines-go-back.md): nothing that is left has heard of it. |
| Two restarted sites that have each revoked alone both refuse `credential list`. | Shown, and fixed. | [F196](../bugs/F196-both-sites-refused-to-list-credentials.md) |
| A lone hold on a source that is later than an erasure, and then old disks and `accept-old`, hold that erasure back. | Seen once by a tester, and on the safe side. | The old log cannot tell which came first, and the guard keeps data in doubt: [F326](../bugs/F326-later-hold-held-an-erasure-back.md). |
| A lone hold may end on the twin's tombstone before that is adopted. | It cannot after a start, by reading. | A cell calls its twin about holds only once it has compared itself (`rebuild/gate.go`), and has adopted all tombstones by then. |
| A revocation that was made alone may never count as shared, so old images that lack only that would pass. | True by reading, and it gives no wrong answer. | Only a list of credentials shows it, and that is checked against all records. A thief's client would skip any check. |
| A node of 0.6.0 that grants a job's request may put its paths into the audit trail. | True by reading, and it has no fix. | That release's own code writes the entry. It ends once every node of cell 0 is upgraded. |
| A first officer's `issue` that exits 6 may leave an officer who has no credential. | It breaks no promise. | Exit 6 says that the change may have been made. The result errs towards refusing, and an officer from the secrets file can approve the next. |
| `status` is healthy before the other site's marks cover a lone hold. | True by reading, and it breaks no promise. | At `healthy` both logs have the hold, and the nodes of the site that took it have their copies. Losing it takes that site's destruction, which exit 9 excepts, and old disks at the other in the same seconds. |
| A report waits 10 s for a site that has no leader. | True. It is a cost of the fix. | [V12](../bugs/V12-dashboard-says-none-in-an-outage.md) |
| After both cells 0 were paused for 37 s, two backups were gone 30 s later. | Fixed. | [F206](../bugs/F206-pause-was-shorter-than-the-outage.md) |
| In a cut, the report's `parked` counts one site with `--site`, and `partial` is empty. | Shown, and fixed. | [F229](../bugs/F229-report-counted-one-sites-parked.md) |
| A script that repeats its holds adds a placing in each cut, and so nears the limits. | True. It is a cost of the fix. | [F181](../bugs/F181-standing-hold-was-released-elsewhere.md). One release ends them all. |
| A node with an emptied state folder counts as having shown its copies of lone holds. | Shown, and fixed. | [F222](../bugs/F222-emptied-state-folder-vouched-for-holds.md) |
| At a restarted site alone, `job list` and `approval list` take 10 s to exit 5, and `report` takes 21 s. | It breaks no promise. | The answers are right, and they come. Only time is lost. |
| A node vanished once under load, with no line in its log. | Not settled. | The same seed passed in a PID namespace of its own. |
| A release of a hold on sources, or one that moves to another node during a cut, may end a hold that was placed while it waited. | Shown, and fixed. | [F220](../bugs/F220-moved-release-ended-a-later-hold.md) |
