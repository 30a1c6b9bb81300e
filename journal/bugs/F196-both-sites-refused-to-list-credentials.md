# F196: Two restarted sites that had each revoked alone both refused to list credentials

Fixed. No release had it.

**Found by** a tester of outages (a model), who saw it once.

**How it showed.** Both sites restarted in a cut, and each revoked another credential. `credential list` then exited 5, even without `--site`.

**Cause.** Since [H11](H11-old-site-lists-credentials.md), a restarted site's list is refused if it shows a credential to work that the other has revoked. That was true of both.

**Fix.** If each is behind the other, the client merges both lists. With `--site` the refusal stands.

**Cost.** None.

**Test.** `TestF196_TwoRestartedSitesThatHaveEachRevokedAloneListTheirCredentials`.
