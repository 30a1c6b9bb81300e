# N39: A site took part in a backup before it had the other's hold

Fixed.

## How it showed
Just after a cut was mended, a backup committed, and the site that had taken a hold alone then stopped. The other site did not list the hold.
`TestR26_AHoldReachesTheOtherSiteBeforeThatTakesPartInAChange` failed in 23 of 320 cases once a hold took a second longer. No removal could get through, since that needs the site that has the hold.

## Cause
A node exchanged holds and revocations only if it had missed the twin and now believed it to be back, and it went on if the exchange failed. All three can be wrong.
The exchange also needed the twin to call back, which that does not do for up to a second after a cut.

## Options

| Option | Result |
| --- | --- |
| Repeat the exchange for 1.25 s while the twin answers | It made the failure rare, and left it possible. |
| Repeat it with a twin that is down too | The backups of a cut-off node stalled for 6.5 s. |
| A lease, in which a site promises to take nothing alone | Not built. Each hold would wait for the lease's end, and safety would rest on clocks. |
| The twin refuses commands until all has crossed | Chosen. |

## The rule
Each command for the twin's log carries a digest of its sender's revocations. The twin refuses it if its own digest differs, and its log does if it has an uncopied hold. A sender with an uncopied hold does not send.
The sender then probes the twin, as it already did when the fence had moved. A probe now succeeds only once holds and revocations have crossed both ways, and every call of it goes from the sender to the twin.
A backup's credential, or that of a change to a backup, is judged once more after that first contact, just before the intent is logged.

It costs ten bytes and one lookup for each batch of commands, and no round trip.

Changes to the map and to keyed records judge the credential again too, once they have brought the sites level. Without that, a person whom the other site had suspended could release a hold on a source, or set a quota, as the link came back.
The first test of that had the thief revoke someone, and failed: a site that still takes its twin for away rightly revokes alone.

**What is left.** A request to open, change or close a case is judged only as it arrives, so one that began before its site had heard may still be carried out. [H10](H10-revoked-credential-changes-a-case.md) mended that.

**Tests.** Those in `revocations/reunite_test.go` refuse the calls by which a site could hand anything over, so they depend on no timing.
