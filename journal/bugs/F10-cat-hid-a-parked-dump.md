# F10: `cat latest --by-name` said nothing of a newer parked dump

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** With a site away it gave the dump of before the outage, with nothing on standard error.

**Cause.** The note was skipped for a name, since the newest parked backup may have another.

**Fix.** It looks for the newest parked backup of that name, and names it as plain `latest` does. It still gives the saved one: `latest` never means a parked backup.

**Cost.** One more listing for each such command.

**Test.** `TestF10_CatByNameMentionsANewerParkedDump`.
