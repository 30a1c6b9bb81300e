# D11: A site alone on old disks gave an old `latest`, short listings and exit 4

Fixed. The client takes the current site's answer whenever it reaches it, and an answer that is known to be old exits 5.

**Who found it.** The review of 0.4.0.

**How it showed.** East started on old disks with the link cut, and clients reached both sites. About half of all commands restored Monday's backup as the latest,
listed 6 of 24, or exited 4 for a saved WAL segment, which PostgreSQL takes for the end of its log.

**Cause.** The client used the other site only to take erased IDs out of a listing. A stream's search was not even marked as given alone. The high-water marks counted only removals.

**Fix.** The marks now count commits, so a site that kept its marks serves nothing. For one that lost them too, `remote/alone.go` checks every marked answer in one place:
listings, `latest`, prefixes, streams, cases, holds on sources and usage. It asks each node of the other cell how far it is. If that cell is current, its answer is taken.
Under `--site`, or if it has no leader, the command exits 5 when the other knows of more commits, removals or map changes, or lists other locks or holds.
With nobody in reach, an empty search exits 4 and says that the other site was not heard, so that a recovery on outage day still ends.

A cell that is alone now serves a list of calls, where it used to refuse a list.

Refusing every marked answer under `--site` was rejected: a site that has only been restarted during a cut is current, and must restore.

**Tests.** `node/tests/olddisks/stale_test.go`.

**Cost.** Up to two more calls for a marked answer. A change that the twin has decided and the restarted home has not heard of can make its listing exit 5 under `--site`, until the link mends.

**Attacked.** Lease renewals, timed-out uploads and the audit trail had been left out: [D24](D24-running-restore-called-erased.md) and [D25](D25-old-disks-called-tampering.md). So had cases: [T18](T18-old-site-denied-a-case.md).
