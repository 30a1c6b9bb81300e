# F20a: A source's mounts were forgotten if no earlier backup could be opened just then

Fixed. It needs level 3 and a new client.

**Found by** a tester of the operator's tools (a model), by reading. It is what [F20](F20-emptied-folder-after-damage.md) left.

**How it showed.** A backup began while too many nodes were silent for its source's last keys to be read. It was told of no mounts, so one that was missing gave exit 0 and not 7, then and later.

**Cause.** The mounts are only in the manifests, which are sealed under the backups' keys, and only this site's shards were tried.

**Fix.** A record says whether its manifest has mounts. If so, the other site's key serves too. If neither site can open it for now, a backup of the same paths exits 5. A key that is lost stops nothing, and nor does a stream or a backup of other paths wait, since each series now gets its own mounts ([F102](F102-overlapping-jobs-forgot-mounts.md)).

Digests of the mounts in the record were weighed. They would need no key, but would miss a mount whose folder has gone with it.

**Cost.** A machine with mounts cannot back up while three holders of its last key are silent at each site, or at the only site that is up. That takes a cell of nine nodes or more, since a smaller one could store no new key either.

**Tests.** `TestR17_MountsAreNotForgottenWhileKeysAreOutOfReach`. The earlier test wanted the mounts while no key at all could be read. The new one wants a refusal then.
