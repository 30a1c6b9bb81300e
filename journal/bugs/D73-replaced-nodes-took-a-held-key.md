# D73: Replaced nodes took the only key of a backup that was held back

Fixed. A running node stays while it has a shard of such a key, and `status` says so.

**Who found it.** A tester of the operator's tools.

**How it showed.** The last guard held a locked backup back at west. Five running nodes there were replaced, one at a time. `reinstate` then found the key lost at both sites.

**Cause.** A record that is held back is no backup to the drain, so its shards were neither counted nor moved.

**Fix.** That of [D72](D72-removed-nodes-took-a-key.md): the node lists its own shards, and stays while the log has the secret of one open.

**Test.** `TestR13_ANodeDoesNotLeaveWithAKeyThatIsHeldBack` fails without the fix, and the tester's script passes with it.

**Cost.** The removal ends only after `reinstate`. A node that was stopped was dismissed all the same, which is [D76](D76-restart-took-a-held-key.md).
