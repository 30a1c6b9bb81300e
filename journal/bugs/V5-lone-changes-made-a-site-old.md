# V5: A restarted site was taken for old because of a hold or revocation made in a cut

Fixed.

**Found by** a tester of outages (a model).

**How it showed.** In a cut, east restarted and took a hold. Its listings exited 5, and `holds` said that no source is held. After a revocation, `list --parked` exited 5 too.

**Cause.** The client took any difference between the sites' holds, or between their writes of revocations, for old disks.

**Fix.** A difference in holds counts only if the site lacks a protection that both had, or has an earlier revision of the holds on sources. Nodes say which of their writes both sites should have, which leaves out revocations made alone. That needs format level 3. The others bear only on the list of credentials, and there the client compares what the two lists show. While the sites are apart, `holds` asks both and joins their answers.

**What failed.** Ignoring all revocations let old images pass that lacked one which both sites had made (`TestR16_AClientRefusesOldImagesThatLackOnlyARevocation`).

**Cost.** `holds` makes two more calls during an outage.

**Tests.** `tests/keptholds/restarted_test.go`.
