# F133: A whole system that was restored through `--tar` got other owners

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** Unpacked on a rescue system with other numbers, a private file belonged to another account of the restored system.

**Cause.** A restore to a folder goes by number if the backup's `etc/passwd` comes back too. An archive did so only in ACLs.

**Fix.** Such an archive has no names of owners either, so tar takes the numbers.

**Cost.** `tar -tv` shows numbers for it.

**Test.** `TestF133_AnArchiveOfAWholeSystemGivesOwnersByNumber`.
