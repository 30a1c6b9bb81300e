# F26: Revoking an operator's restore credential silenced a source's missed backups

Fixed. Only a credential that can back up counts for a source in the report.

**Found by** a tester of the operator's tools (a model).

**How it showed.** A scheduler backed a source up under a shared credential. Somebody once had a `restore` credential for it, since revoked. When its backups stopped, the report called it retired, and no alert could fire.

**Cause.** `tally.expect` did not look at the credential's roles.

**Cost.** None. The credentials in two older tests had no roles, and were given that of a source.

**Test.** `TestF26_ACredentialThatOnlyRestoresNeitherRetiresNorAddsASource`.
