# A33: `credential revoke --recovery` exited 5 though it had revoked

Fixed. A doubt at either site exits 6.

**How it showed.** Found by a tester of the credentials' fixes. East was down, and west was killed while it waited out the revocation. The command exited 5 in 4 tries of 13, and the credential was revoked.

**Cause.** With no record in hand the client returned its first failure, so one site's "unavailable" hid the other's "unknown".

**Fix.** An unknown outcome goes before any other failure.

**Test.** `TestARecoveryRevocationThatMayHaveActedIsNeverUnavailable` in `access`.

**Cost.** None.
