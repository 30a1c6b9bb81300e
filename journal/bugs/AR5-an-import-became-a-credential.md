# AR5: The import of a held source became a credential, and the next rotation ended all others

Fixed.

**Found by** a tester who acted as a hospital's administrator (a model).

**How it showed.** After such an import `credential list` had one row, "the import of archive jan". `secret rotate --dry-run` named nobody, and the rotation ended every credential. In a new cluster the import counted as an officer, so the first real one needed an approval that nobody could give.

**Cause.** The node placed the holds under an identity that it made up, which has no serial. `Admit` recorded it like any person's. The registry's search then took the empty match of "list all" for that serial.

**Fix.** An identity with neither a serial nor a key is never recorded or judged, and no node logs a record without a serial. The records that 0.8.0 left are not removed, since old logs, old disks and nodes of 0.8.0 would bring them back. Every reader passes over the empty serial, and over officers whose names start as an import's does. No credential can have such a name. So the repair needs no format level.

A rotation checks its census against its caller, before it begins and again before it lists who goes on. It also refuses a census that a node of 0.8.0 has answered with the stray record. The plan and the list come from one function of the census, so they differ only if the registry does. A count of the records, kept from the beginning, was considered as a further check. It was dropped: after old disks at both sites it would hold the rotation for good, and no credential is issued meanwhile.

**Cost.** One more census if the caller has no record yet. Names that start with "the import of archive " are refused.

**Test.** The five tests `TestAR5_*`, in `enrol`, `tests/archives` and `tests/rotation`.
