# AR9: The recipes for restic and Borg lost rights and files, and mixed machines

Fixed.

**Found by** two testers, of public bug reports and of the operator's tools (models).

**How it showed.** An imported file had lost its ACL, and its whole group could read it. A shared repository gave one source two machines' snapshots. Files under a folder that is a mount today were left out, and each run added that snapshot again.

**Cause.** The recipes read the tools' mounts, and took every snapshot. `--as` laid the live path's mounts over any copy.

**Fix.** The recipes extract each snapshot, choose one machine, and count exit 7 as moved. With `--taken`, what is at the live path does not count.

**Cost.** Each snapshot needs room on a disk, and is extracted twice where approvals are needed: once to ask, and once to save.

**Test.** `TestAR9_TodaysMountsHideNothingOfADatedCopy`, and `TestR31_TheRecipesBringInAnotherToolsHistory`, which runs both recipes as printed and compares a sticky folder, a hard link and an ACL. Only restic's has a second machine, since Borg cannot be told a host's name.
