# A7: Credentials that were made in bulk were missing from the trail

Fixed. The trail names each one with its serial, a hundred to an entry.

## How it showed

An administrator invited a new laptop and an existing database in one command, and read the database's backups with the second token. The trail said "and 1 more sources".

## Cause

Machines shared one entry, which named only the first.

## Fix

`eventsOf` lists them all, for issues, invitations and revocations.

## Test

`TestTheTrailNamesEachMachineThatIsInvited` in `node`.

## Cost

400 entries for 40,000 laptops.
