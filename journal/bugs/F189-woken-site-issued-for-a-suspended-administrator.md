# F189: A site that woke from a pause issued a recovery credential for a suspended administrator

Fixed.

**Found by** a tester of the fix of [H10](H10-revoked-credential-changes-a-case.md) (a model), who saw it once in seven tries.

**How it showed.** East was paused, and west suspended an administrator. His request for a recovery credential waited at east, and was granted as east woke.

**Cause.** Recovery credentials need one site only, so their issue never asked the twin for its revocations. A paused site has missed no call, so nothing else made it ask.

**Fix.** The issue asks the twin, and goes on without it if that fails for 250 ms. A site that is cut off still serves a credential that the other has revoked, as the manual says.

**What failed.** The first test mended a cut just before the request. The site then takes its twin for down until a dial has timed out, and 1.5 s of patience was too little. Waiting that out would cost each command five seconds on outage day. The second test passed without the fix, since a node's first change after its start asks the twin anyway.

**Cost.** A quarter of a second for each such command in an outage.

**Tests.** `TestF189_ASiteThatStoodStillIssuesNoRecoveryCredentialForASuspendedAdministrator`.
