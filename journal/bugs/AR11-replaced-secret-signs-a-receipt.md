# AR11: A replaced secret signed a receipt for a backup that restores

Fixed in part, in the client. A forged archive still verifies offline.

**Found by** a tester (a model), on real programs. It had been listed as a limit.

**How it showed.** After a rotation, a copy of the cluster from before it erased a backup. `verify-receipt` called that receipt valid under the true cluster's config, while the backup restored there.

**Cause.** The authorities outlast a rotation, so that old receipts stay valid. The copy's nodes even sign with the same keys as the true ones, and a receipt's date is only its signers' word. Nothing in the file can tell the two apart.

**Fix.** With a config that knows of a rotation, `verify-receipt` asks the cluster about each receipt, those of an export too.

| The cluster | The command |
| --- | --- |
| Has a receipt with the same requester and time | Says that it is confirmed |
| Still lists the backup | Exits 1 |
| Has neither, does not answer, or may not be asked by this credential | Exits 0, and marks it as unconfirmed |

With `--ca` it calls no node, and says so. `--json` has `confirmed`.

`archive verify` likewise asks whether the cluster has written an archive with that digest ([TD3](TD3-import-confirmed-a-forged-archive.md)), and otherwise marks it as unconfirmed. What an export says of its case is always marked so, since the case may have changed since.

**Limits.** Without a config that knows of the rotation, nothing is asked or marked. The cluster knows only the last archive of each name.

**Tests.** `TestAR11_TheClusterConfirmsOnlyItsOwnReceipts` and `TestAR11_TheClusterConfirmsOnlyItsOwnArchives`. `TestKnownBug_AR11_AnArchiveThatAReplacedSecretHasSealedVerifiesOffline` is expected to fail, since the seal alone cannot tell.

**Cost.** After a rotation, a call for each receipt, and one wait if the cluster does not answer.
