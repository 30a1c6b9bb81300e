# The scripts of earlier bugs, against these fixes

The bugs that 0.5.0 fixed, and those that were found in it, have 202 scripts that run the real program. They are kept outside the project. These no longer judge what they were written for:

| Script | Why | What judges it now |
| --- | --- | --- |
| `bad-sector-in-places-stops-node` | It mounts a new disk over a node's shards, which [N1](N1-bare-mount-points.md) refuses. | It passes with `node accept-mounts` added before the start. |
| The two of revoked recovery credentials on old disks | Their restart ends the credential, by [N14](N14-credentials-end-with-a-life.md), so they pass without their fault. | `recovery_ended_test.go`, which takes images of running machines. |
| `backups-on-unmounted-disks-are-lost` | It passes because the nodes refuse to start, so no backup is made. | `TestANodeStartsOnlyOnTheMountsThatItHasUsed`. |
| `open-cases-outgrow-a-message` | It opens cases on paths that no backup holds, which is refused since 0.5.0. | It passes with `--allow-absent` added. |
| `expired-credential-listed-as-enrolled`, `revoked-credential-works-in-cut-off-cell` | They grant the restore role, which now needs an [approval](../approvals.md). | Both pass with that credential made from the secrets file. |
| Four more that could not tell on 0.5.0 either | See [the changed tests](../changed-tests.md). | Their replacements there. |

Scripts that pipe into `backup` run with `LOCKVAULT_TRUST_PIPE=1`.

On b1cf4db5, 194 of the 202 passed, and the other eight are in the table. They were also run on 6974e1e0, on busy cores, and 193 passed. Six of the others are in the table, and two showed N31 and N35, which were open.
The last was `attributes-exhaust-memory`, whose backup took 424 MB against a limit of 350. Four more runs took 262 to 287 MB. Four runs of 0.5.0 took 250 to 385 MB, so that is no regression. Its cause was not traced.

## For 0.7.0

All 303 scripts, with those of the bugs of 0.6.0, ran on 62575f66, four at a time on four busy cores. Of those, 294 passed.

| Scripts | Outcome |
| --- | --- |
| `delete-removes-excluded-in-replaced-folder`, `commit-settled-by-its-abort`, `failed-backup-returns-committed` and `erased-chunk-ids-stay-in-index` | They could not tell, as on 0.5.0. [The changed tests](../changed-tests.md) say why, and what replaces each. |
| `greedy-source-slows-all` and `one-broken-link-stalls-backups` | They failed, with backups of 4.6 and 8.7 s. Alone on eight cores, those took 1.7 and 0.8 s, and both passed. The first is the open N31. |
| `open-cases-outgrow-a-message` | It failed: `restore` said that it could not check the 141 cases within 3 s, and so named none. Alone on eight cores it passed. |
| `policy-preview-cannot-be-sent` and `wal-stops-at-quota-count` | They ran out of time while they made their backups. Alone on eight cores both passed. |
