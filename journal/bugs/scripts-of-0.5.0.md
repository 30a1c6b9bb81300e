# The scripts of earlier bugs, against these fixes

The bugs that 0.5.0 fixed, and those that were found in it, have 202 scripts that run the real program. They are kept outside the project. These no longer judge what they were written for:

| Script | Why | What judges it now |
| --- | --- | --- |
| `bad-sector-in-places-stops-node` | It mounts a new disk over a node's shards, which [N1](N1-bare-mount-points.md) refuses. | It passes with `node accept-mounts` added before the start. |
| The two of revoked recovery credentials on old disks | Their restart ends the credential, by [N14](N14-credentials-end-with-a-life.md), so they pass without their fault. | `recovery_ended_test.go`, which takes images of running machines. |
| `backups-on-unmounted-disks-are-lost` | It passes because the nodes refuse to start, so no backup is made. | `TestANodeStartsOnlyOnTheMountsThatItHasUsed`. |
| Five that could not tell on 0.5.0 either | See [the changed tests](../changed-tests.md). | Their replacements there. |

Scripts that pipe into `backup` run with `LOCKVAULT_TRUST_PIPE=1`.
