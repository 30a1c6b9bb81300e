# F20a: A source's mounts are forgotten if no earlier backup can be opened just then

Open.

**Found by** a tester of the operator's tools (a model), by reading. It is what [F20](F20-emptied-folder-after-damage.md) left.

**How it shows.** A backup begins while too many nodes are silent for its source's last keys to be read. It is told of no mounts, so one that is missing gives exit 0 and not 7, then and later. If that lasts until its commit, an emptied folder is not refused either.

**Cause.** The mounts are only in the manifests, which are sealed under the backups' keys.

**Weighed.** Refusing the backup would stop all sources while a few nodes are down. A fix could mark the new manifest as uninformed, so that the next backup looks further back. That was not built.

**Test.** `TestKnownBug_F20a_MountsAreForgottenWhileNoKeyCanBeRead`.
