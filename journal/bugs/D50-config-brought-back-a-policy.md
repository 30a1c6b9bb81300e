# D50: A node's config brought back a removed policy, and backups expired

Fixed. A config's map is provisional: no hold, policy or quota is taken from it, and it gives way to any map that is not older.

Found by a tester of the fix of [D42](D42-parted-maps-and-cases.md), which caused it. No release had it.

**How it showed.** A config was made while a policy and a hold stood, by release 0.4.0, or it was edited with `jq` 1.6. Both were ended, and the node was started with that config.
They stood again at both sites, and three of five backups expired.

**Cause.** The config's map was merged as a history of equal standing. The old release drops the lineage and `jq` rounds its numbers, so the map seemed to have changes that the cluster lacked.

**Fix.** `settings.FromConfig` keeps the shape, the settings and the credentials, and marks the map. If it has the higher version, as for a node that was just added, only its nodes and revocations pass to the other map.

**Tests.** `TestR17_ANodesConfigBringsBackNoPolicy` in `histories`, and `TestR17_AConfigsMapBringsBackNoPolicyAndNoHold` in `settings`.

**Cost.** A new node that meets a map of its config's version raises that by one. If every disk of both sites is lost, the configs no longer bring back the policies and quotas of their day.
