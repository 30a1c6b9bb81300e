# Y2: Whoever has copied the secrets file keeps their access for ever

Open.

**Found by** a developer (a model). The manual had it among the limits that have no fix.

**How it shows.** A copy of `secrets.json` makes any credential, with no approval. Revoking one name does not help, since the thief makes another.

**Cause.** Neither the root key nor the master secret can be changed.

**What was tried.** A [design](../master-secret.md) exists. It takes two releases, and a part of it alone would only make people think that a leak had been dealt with.

**Test.** `TestKnownBug_Y2_ACopyOfTheSecretsOutlastsEveryRevocation`.
