# NC1: A restore that excluded the list of accounts gave files to other people

Fixed in 0.9.0.

**Found by** a tester of the clients (a model).

**How it showed.** `restore / --exclude ./etc/passwd` on a rebuilt machine kept owners by number, so Ann's private files belonged to Bob, with exit 0. `--tar` dropped the names too.

**Cause.** Owners go by number if the backup's own accounts come back. That question went to the selection, and not to what is left out.

**Fix.** It asks both.

**Test.** `TestNC1_OwnersGoByNameIfTheListOfAccountsIsExcluded`.

**A later tester** found that this fix gave files to the wrong group if `etc/group` came back without `etc/passwd`. A restore and `--tar` now judge groups by their own list (`TestNC1_GroupsGoByTheirOwnList`, `TestNC1_AnArchiveNamesGroupsByTheirOwnList`).
