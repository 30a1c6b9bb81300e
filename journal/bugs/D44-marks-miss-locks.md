# D44: Old disks that lacked only locks, holds or cases passed the marks

Fixed. The high-water marks cover each lock, hold and case before it is acknowledged.

Found by a tester of the core.

**How it showed.** The data folders were copied, and one backup was then locked and another held. East started on the copies, with its marks intact, and `site replace west` exited 0.
Or both sites started on copies, and were healthy. Both backups were then erased, and nobody had given `accept-old`. An open case vanished in the same way.

**Cause.** The marks counted commits, removals and packs. A cell with none of those since the copy looked current.

**Fix.** Each such change has an entry in an audit trail, and the sites give those back to each other whole. A mark holds the number of each trail's last such entry that both sites have.
A log that has none at that number or after it is behind, and serves nothing until its twin has given it one, or an operator says so.
The node that acknowledges the change first has all but two nodes at each site sync their marks. Every node also looks each second, for a policy's locks and for what an earlier release left unmarked.

Holds on sources, revocations, quotas and policies are in the map, of which each state folder has a copy. They outlive the data folders with no operator.

**Tests.** `protections_test.go` in `marks` cuts the power at the acknowledgement of a lock, a hold and a case, and puts back either site or both. All but its last test fail without the fix. That one shows what the map keeps.

**Cost.** The mark's file has version 3, and the command for `accept-old` is 24 bytes longer. Such a change takes one more trip between the sites, and a sync on each node.
A site that has forgotten only a lock now waits for its twin or for `accept-old`, as one that has forgotten a backup does.

**Attacked.** A change was acknowledged though its entry had not been copied: [D54](D54-lock-acknowledged-unmarked.md).

**Limits.** The issue of a credential raises no mark, since a site that is alone must go on honouring its recovery credentials.
If both logs forget an invitation, its token is refused. If they forgot an enrolment, its token could be spent again: [A34](A34-spent-token-enrolled-again.md).
The trail's entries for these are lost with both their copies, which no mark could prevent. `audit verify --since` shows that.

**What was rejected.** A count of changes, like that of removals. A site that is rebuilt from its twin cannot work out the same count, so the two could not be compared, and one site's marks would not speak for both.
