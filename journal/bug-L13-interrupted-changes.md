# L13: Holds on sources, cases and policies changed with no audit entry, or at one site only

Partly fixed. The first site records a change in the entry that makes it, and its leader takes both to the second; the entry can still be destroyed with that site.

## How it showed

The link failed between the two sites' logging of a change. A hold on a source was released at both sites, and the trail never had an entry for it. A case stayed at the first site for good.

## Cause

The caller's node wrote the audit entry after both sites had the change, and nobody finished what that node left.

## Fix

- The state machines of the map, the cases and the credentials add a request's events to the trail as they carry it out. So does a policy's coming into force.
- The first site keeps each change to a case until its leader has seen the second log it. The map already spread by itself.
- `credential list` goes by the map, so it shows a revocation that was interrupted before it marked the records.

One gap is left. If the second site has fetched a new map but not yet the trail's entry, and the first is destroyed before the link mends, the entry is lost with it.
Closing that needs the events inside the map, which every client can read, or at the second site ahead of the change. That has not been tried. `TestKnownBug_L13_*` shows it.

## Test

`TestAnInterruptedChangeReachesBothSitesAndTheirTrails` in `node`. It fails when the leader forwards no cases.

## Cost

Each change to a case takes two more entries of the logs, in the background. These events are now in the trail of the first site's cell 0, whichever node was asked.
