# AR13: With the new secrets file lost, nothing that was lost could be replaced

Fixed, at level 4 too. It needs nodes of 0.9.0 at the site that stays.

**Found by** a tester (a model), on real programs.

**How it showed.** The new `secrets.json` was lost with a site, or with one host. `site replace` and `node replace` refused the older copy, and pointed to `secret rotate --from-node`, which needed the lost nodes. No backup could commit again.

**Cause.** A node's config gives the present master secret, and not the root key that signs new nodes. Only a rotation made another root key, and it needs every node.

**Fix.** `--from-node` saves the secret in the file before it asks for the rotation. With such a file, a command that adds nodes draws their keys first, and the change lists them in the map's generation, beside the nodes that the rotation had listed. The request has a proof under the present secret, since an administrator's role alone must not make a node. It is the ordinary replacement, so it claims the tiebreaker and makes every check as before. A later rotation makes the file whole.

The map gains no field, so the fix does not wait for `upgrade finish`, which a cluster with a lost node cannot run.

| Option that was dropped | Why not |
| --- | --- |
| A rotation that shuts out the nodes that it is told are gone | It would be a second way to replace a site, with its own copy of every guard, and at one site alone. |
| Derive the new nodes' keys from the secret | Every node could work out those keys, and so open their envelopes in all later rotations. |

**Tests.** `TestAR13_WhatIsLostWithTheNewFileCanBeReplaced`, `TestAR13_OnlyAHolderOfTheSecretAdmitsANode` and `TestAR13_TwoCopiesOfOneGenerationAdmitTheNodesOfBoth`.

**Cost.** The new nodes' keys exist only in the command until it has written their configs. If it dies between the change and that, those nodes must be replaced in turn.
