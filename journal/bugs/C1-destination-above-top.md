# C1: A rollback of /home deleted the rest of the machine

Fixed. A destination that does not fit the backup's top is refused before anything changes, and the folder that was probably meant is named.

**Who found it.** The review of 0.4.0.

**How it showed.** The manual's step `{to: /, paths: [/home]}`, with `delete`, met a backup of `/home` alone. `/etc` and `/var` were deleted, the homes landed in `/`, and the exit code was 0.

**Cause.** An absolute path at or above the top means the whole backup, and the destination stands for the top. Nothing compared the two.

**Fix.** `restore/fit.go` refuses a destination with files in it that is above the top, that has the top's name in it as a mounted system disk has,
or that is a folder of the backup. An absolute path that means the whole backup needs a destination with the top's name, or with no other names than the top has.
It goes by the manifest's paths, so it holds for older backups too.

**Test.** `TestADestinationThatDoesNotFitTheTopIsRefused`, the manual's step as printed in `TestARecoveryTouchesOnlyWhatIsNotBack`, and the script `delete-outside-absolute-path`.

**Cost.** A few looks into the tree. A copy kept elsewhere that has gained a folder named like the top is refused with `--delete` until that is renamed.

**Not taken.** Comparing only with this machine's own folders above the top: from a rescue disk, the system is under `/mnt`, and would still be wiped.
Restoring to the folder that was probably meant: that would make the meaning of `DEST` depend on what it holds.

**Attacked.** The manual's step, with `delete`, was run in a model root against backups of `/etc /home`, `/home` and `/home/ana`, and held. An absolute path that is not the source's own got through with `--overwrite`: `--path /etc`, from a backup of `/srv/app` that has an `etc`, replaced `/etc/passwd`. Any absolute path now counts.
