# Y2: Whoever had copied the secrets file kept their access for ever

Fixed in 0.8.0.

**Found by** a developer (a model). The manual had it among the limits that have no fix.

**How it showed.** A copy of `secrets.json` made any credential, with no approval. Revoking one name did not help, since the thief made another.

**Cause.** Neither the root key nor the master secret could be changed.

**Fix.** `secret rotate`, whose [design](../master-secret.md) says what changes and what stays.

**Tests.** `internal/node/tests/rotation`, and `TestAnAdministratorLeaves`.
