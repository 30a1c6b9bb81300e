# D63: A config from an abandoned history undid `node replace`

Fixed. A config's nodes pass to the cluster's map only if that undoes none of the map's changes to them.

**Who found it.** A developer, by reading the fix of [D50](D50-config-brought-back-a-policy.md). No release had that fix.

**How it showed.** A node's config was made, and both sites then went back to images from before several changes to the map. Another node was replaced, and the first was started with that config.
The replaced node was back in the map and down, and the new one was out of it, with its shards.

**Cause.** The config's higher version made its nodes pass for the later ones, but versions are used again after a rollback. A config has no lineage to go by.

**Fix.** `keepsShape` in `settings/provisional.go`. IDs only grow, and a node only leaves. So a config is no successor if it has fewer IDs, another node under an ID, or one that the map has dropped or is draining.

**Test.** `TestR16_AConfigFromAnAbandonedHistoryUndoesNoChangeToTheNodes` fails without the fix.

**Cost.** None.
