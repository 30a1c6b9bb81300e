# E3: A backup of other paths in between hid an emptied folder or an attack

Fixed. Refusing the emptied folder needs level 3 and a new client.

**Found by** testers of the operator's tools (models).

**How it showed.** A machine had two jobs. One job's folder was emptied, and its backup was saved. Elsewhere 5,000 replaced files were counted as 1,581. A policy then expired the last good copy.

**Cause.** Both verdicts rested on the parent, which is the source's last backup of any series. The gateway counted only in the nodes that differed from the parent's, and the client looked for the folder's old contents only there.

**Fix.** The comparison is a walk of its own over the new tree and the predecessor's. The client says which named folders hold nothing, and the gateway refuses the commit if the predecessor had anything in one.

**Options.** The gateway could find empty folders in the tree, which would serve old clients. But it cannot tell them from folders whose files are all excluded, or whose mount is missing, and those must be saved.

**Cost.** See [the design](../last-good-backup.md). The parent is still the source's last backup, so [N60](../jobs.md#what-a-tester-found) stays open. That loses only time.

**Tests.** `TestR30_ABackupOfOtherPathsInBetweenHidesNoAttack` and `TestR17_ABackupOfOtherPathsInBetweenHidesNoEmptiedFolder`.
