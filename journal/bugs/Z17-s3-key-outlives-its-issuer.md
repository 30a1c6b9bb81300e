# Z17: An S3 key outlived the administrator who issued it

Fixed, from format level 4. A revocation that one site takes alone stops the keys from level 5.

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

**Cost.** S3 clients stop if their key was not replaced first. Keys whose issuer was revoked before level 4 work until that revocation is repeated. While keys from before level 4 exist, listing keys or revoking a person reads the audit trail up to the last of them.

**At one site alone.** Removing a key needs both sites, so in 0.8.0 the keys went on working. From level 5 the suspension says that it stops its issuer's keys, unless `--keep-s3-keys` is given, and the nodes give no endpoint such a key. The command names them. `credential resume` lets them work again, and a revocation at both sites removes them. It had been put off since it stops every client of those keys during the outage, when no key can be issued. But an administrator whom one cannot wait to revoke is one whose keys should not read on. A client of 0.8.0 does not pass the flag on at one site, so the keys then stop.

**Tests.** `TestZ17_S3KeysEndWithTheCredentialThatIssuedThem`, `TestZ17_OneSiteAloneStopsTheS3KeysOfWhomItSuspends`, and `TestAnAdministratorLeaves`, which runs the runbook's commands.
