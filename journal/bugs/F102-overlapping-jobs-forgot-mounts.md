# F102: Jobs that ran at the same time forgot mounts

Fixed. It needs level 3 and a new client.

**Found by** a developer (a model), by reading.

**How it showed.** A dump began, a folder with a mount was saved, and then the dump ended. The mount went missing, and the next backup of the folder exited 0. Two jobs that overlap in this way every night never remember any mount.

**Cause.** Mounts were handed on only from parent to child, and the dump's parent was older than the folder's backup.

**Fix.** A client says which paths it is about to save. It is also told of the mounts of those paths' last backup, and takes the ones that concern them. Only mounts that the record lists by path come that way, which is the first 10 KiB of them.

**Cost.** One more key is read, if the last backup of the paths has mounts and is not the parent.

**Tests.** `TestR17_MountsAreNotForgottenWhileKeysAreOutOfReach` for the nodes, and `TestR17_AMountIsMissedThatOnlyItsOwnSeriesKnows` for the client.
