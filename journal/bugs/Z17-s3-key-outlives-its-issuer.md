# Z17: An S3 key outlived the administrator who issued it

Fixed, from format level 4. It is still open for a revocation that one site takes alone.

**Found by** a tester who played a buyer (a model).

**How it showed.** After the runbook's "An administrator leaves", a key that the revoked administrator had issued went on writing. The page named neither keys nor jobs.

**Cause.** A key was tied to nobody, although its issuer sees the secret and needs no credential to use it.

**Fix.** A key records its issuer, and the change that revokes a name or a serial removes its keys. The issuer of an older key is taken from the audit trail, by name. `s3-key list` shows it, and `--keep-s3-keys` spares the keys.
The runbook replaces the keys first, and covers jobs.

| Option | Why it was dropped |
| --- | --- |
| Only list the keys | The default would stay unsafe. |
| Refuse to revoke while keys exist | Nothing may hold up a revocation. |
| Judge each use of a key by the revocations | Those lapse, and the key would return. The upgrade would also end keys whose issuer left long ago. |

**Cost.** S3 clients stop if their key was not replaced first. A suspension at one site ends no key. Keys whose issuer was revoked before level 4 work until that revocation is repeated. While keys from before level 4 exist, listing keys or revoking a person reads the audit trail up to the last of them.

**At one site alone.** Removing a key needs both sites, so the keys go on working, and the command says so. Refusing the keys of a suspended issuer would close that. It has not been built: it would also stop every client of those keys during the outage, and no key can be issued until that ends. `TestKnownBug_Z17_AnS3KeyOutlivesARevocationAtOneSite` shows it.

**Tests.** `TestZ17_S3KeysEndWithTheCredentialThatIssuedThem`, and `TestAnAdministratorLeaves`, which runs the runbook's commands.
