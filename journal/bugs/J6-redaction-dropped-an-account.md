# J6: A redaction gave another file's ACL to somebody else

Fixed. A redacted copy keeps the name of each account that one of its ACLs has, and no other.

**Found by** a tester (a model), with `redaction-gives-an-acl-to-another-user`.

**How it showed.** The folder `ann` was redacted. The copy lost the name `joanne`. Where accounts had other numbers, a restore exited 0 and opened her file to another user.

**Cause.** The copy dropped each account whose name contained the last name of a redacted path.

**Fix.** The redaction notes the accounts in the ACLs of the entries that it keeps. Their names stay, even one that is the person's, just as the names of the remaining files' owners do. An account that only redacted files named goes, whatever it is called. So no name that a restore needs ever has to go.

**Cost.** None. A copy that 0.6.0 made has lost the name for good, and cannot be told from a backup of a number that had none.

**Tests.** `TestJ6_ARedactedCopyKeepsTheNamesInItsACLs`, and `TestACaseErasesAllOfThePatientAndNothingElse`.
