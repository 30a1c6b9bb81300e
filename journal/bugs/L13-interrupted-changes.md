# L13: Holds on sources, cases and policies changed with no audit entry, or at one site only

Fixed. The first site records a change in the entry that makes it, and the second has both in escrow before that.

**Who found it.** The review of 0.4.0.

## How it showed

The link failed between the two sites' logging of a change. A hold on a source was released at both sites, and the trail never had an entry for it. A case stayed at the first site for good.

## Cause

The caller's node wrote the audit entry after both sites had the change, and nobody finished what that node left.

## Fix

- The state machines of the map, the cases and the credentials add a request's events to the trail as they carry it out. So does a policy's coming into force.
- The first site keeps each change to a case until its leader has seen the second log it. The map already spread by itself.
- `credential list` goes by the map, so it shows a revocation that was interrupted before it marked the records.
- Before the first site logs anything, the second takes the change and its entries as a deposit (`escrow`). If the entries then arrive, its leader makes the change. If the change arrives, it hands the entries back to a first site that has lost them.

**Attacked.** Without the deposit, the change and its entry crossed the link one by one, and the first site could be destroyed in between. A hold then stood with no entry, as was known.
The reverse was not known, and is the usual order: the trail said that a hold was placed, or a case opened, and none was. A credential could be handed out with no entry too.

Putting the entries in the map was rejected, since every client reads it, and that would not have mended the reverse.

## Test

`TestAnInterruptedChangeReachesBothSitesAndTheirTrails` in `node`. It fails when the leader forwards no cases.
`TestAChangeAndItsEntryOutliveTheFirstSiteTogether` lets only one half cross, for a hold, an opening, a closing and a credential. Both ways fail without the deposit.

## Cost

Each change to a case takes two more entries of the logs, in the background. These events are now in the trail of the first site's cell 0, whichever node was asked.
Each such change costs one more crossing of the link and an entry of the second site's log, which for the map holds all of it. There is a new state machine, and the map has one more field.
An entry that is handed back is listed only once the first site has been rebuilt or replaced, as for a backup's.

**Attacked again.** With a first site that runs on empty disks and then gets its own back, a change and its entry could still part: [L33](L33-lost-case-change-returns.md) and [L34](L34-trail-records-a-lost-change.md).
