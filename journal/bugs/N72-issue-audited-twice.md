# N72: One `credential issue` was in the audit trail twice

Fixed. The leader leaves out of an issue the events that its trail already has.

**How it showed.** In seed 12421 of the recorded check, east went back to old disks half a second after it had logged an issue. The trail then had two entries for one serial.

**Cause.** The first site logs the credential with its entry, the twin copies the entry, and only then does the twin log the credential. Old disks that came between the last two steps got the entry back,
but neither the credential nor the record that the request had been used. So the client's next try counted as new. The test showed the same for recovery credentials, whose entries had no nonce.

**Fix.** Every try of an issue gives its events the same nonces. Before the leader logs a request that is new to it, it looks each nonce up, and drops the event if an entry with that nonce says the same.
A site takes its trail back before it gives out tickets, so the leader has the entry by then.

| Weighed | Why not |
| --- | --- |
| Skip the event in the state machine | It needs a new version of the command, since old logs must replay as they did. |
| Go by the nonce alone | The nonce comes from a batch's first serial, which the client chooses. A batch that began with an old serial would then go unrecorded. |
| Log the credential at the twin first | The twin would list credentials that the first site had refused. |

**What is left.** If the twin had not yet copied the entry, and the site later gets its own disks back, the two histories have each logged the issue, at different times. Both entries stay, as [all moved entries do](../audit-events.md#one-change-two-entries),
and a `trail-moved` follows them. That was found by reading. Repeats that are already in a trail stay too.

**Cost.** The leader looks up each event's nonce. No time was measured.

**Tests.** `TestN72_AnIssueThatIsRepeatedOnOldDisksIsRecordedOnce` counts two entries without the fix, for both kinds of credential. `TestABatchThatBeginsWithAnEarlierSerialIsRecordedToo` guards the second row of the table.
