# A7: Credentials that were made in bulk were missing from the trail

Fixed. The trail names each one with its serial, 81 to an entry.

**Who found it.** The review of 0.4.0.

## How it showed

An administrator invited a new laptop and an existing database in one command, and read the database's backups with the second token. The trail said "and 1 more sources".

## Cause

Machines shared one entry, which named only the first.

## Fix

`eventsOf` lists them all, for issues, invitations and revocations.

## Test

`TestTheTrailNamesEachMachineThatIsInvited` in `node`.

## Cost

520 entries for 40,000 laptops.

**Attacked.** A soft hyphen takes three times its bytes when quoted. A hundred names of them passed the 64 KiB at which an entry is cut, and the last names were lost from the trail.
An entry now has 81, which fit whatever they are. A batch of a thousand such names also outgrew its command, since that now carries the entries, so the registry's may take 6 MiB. `TestNamesThatGrowWhenQuotedPushNoneOutOfTheTrail` shows both.
