# F126: An account whose name had no room in the record gave its rights to another

Fixed.

**Found by** a developer (a model), by reading. The tests below then showed it.

**How it showed.** A backup records the names of about 3,000 accounts in ACLs. On a machine with other numbers, the rights of the rest went to whoever had their numbers, with exit 0.

**Cause.** A number whose name was dropped looked like one that never had a name.

**Fix.** The record says that some had no room. On another system, a restore treats each nameless number as an account that is unknown there: whoever has that number gets no rights, and the restore says so.

Keeping the further names in the tree would restore them too, but needs a new format of its nodes, which clients of 0.6.0 refuse.

**Cost.** With so many accounts, a replacement with the same numbers needs `--numeric-owner`. An archive still has the bare numbers, as tar's own have for an account without a name. Earlier backups have no such mark.

**Test.** `TestF126_ARecordSaysThatSomeNamesHadNoRoom` and `TestF126_AnAccountWhoseNameHadNoRoomGivesItsRightsToNobodyElse`.
