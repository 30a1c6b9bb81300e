# TP2: A full backup by hand expired for one that excludes more

Fixed in 0.9.0. Never released: the fix of EX10 caused it.

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** A cron job excluded the two secret folders, and then `scans`. A full backup by hand with the same `--job`, or with `--allow-empty`, was given that job's filters. The only backup with the scans expired.

**Cause.** `ownPatterns` took everything after the secret folders for the agent's patterns, since the agent may add other ways to them.

**Fix.** Only patterns that end in a secret folder's path may follow (`compare/by_hand.go`).

**Cost.** If a link or a mount puts the secrets under a job's paths by quite another name, a run by hand no longer joins that job, as in 0.8.0. It must then give the same excludes.

**Tests.** `TestTP2_…` and `TestEX10_TheAgentMayExcludeOtherWaysToTheSecrets` in `node/tests/witness`.
