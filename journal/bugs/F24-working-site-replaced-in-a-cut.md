# F24: In a cut, a working site could be replaced

Partly fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** East took a hold during a cut. `site replace east` exited 0 on a machine that reached both sites, and the held backup could then be erased. Each site could also replace the other, which left two healthy clusters of one identity.

**Cause.** Only the survivor asked whether the old site works, across the link that was cut.

**Fix.** `site replace` and `cell replace` first ask the old nodes themselves, even under `--site` (`Client.ConfirmLost`). They refuse if a cell works. If it is no whole copy but has parked backups or lone holds, they need `--accept-loss`.

**Still open.** If the cut hides the old site from the command too, nothing can tell it from a destroyed one. Two sites that have replaced each other that way could notice it when the link returns, and do not: neither dials the nodes that it has shut out. No attempt was made at that.

**Cost.** The command waits for silent nodes once more, for up to ten seconds.

**Tests.** `TestR8_AClientThatReachesASiteBehindACutDoesNotCallItLost`, and `TestKnownBug_F24` for the rest.
