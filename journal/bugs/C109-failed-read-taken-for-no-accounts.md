# C109: A failed read was taken for a backup without a list of accounts

Fixed. A restore that cannot tell whether `/etc/passwd` comes back stops before it places anything with a guessed owner.

**How it showed.** Suspected by a tester of the clients, and then reproduced. One read of the tree failed once during the restore of a whole system. Files got their owners by this machine's names, not by the saved numbers, and the restore succeeded. The ACLs of an archive went by the same answer.

**Cause.** `HasAccounts` answered "no" to any error. The search for the names of accounts in ACLs passed over errors too.

**Fix.** Both report the error, and the restore or the archive fails with it. Only a list that is absent, not chosen, or lost for good counts as none.

**Test.** `TestAFailedReadIsNotTakenForABackupWithoutAccounts`.

**Cost.** If accounts differ here, and that part of the tree is lost at one site while the other is out of reach, the restore stops with exit 5. It used to restore the rest. `--numeric-owner` still does.
