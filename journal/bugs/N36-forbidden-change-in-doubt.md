# N36: A forbidden change was reported as in doubt

The [recorded check](../recorded-check.md) saw `hold --source` and `credential revoke` exit 6 and not 8 under a credential that may do neither. A node had died during the first try. Nothing took effect.

A try without an answer leaves a doubt, which only a withdrawal settles (R18). The second try was denied, and so was the withdrawal, since such a credential may not withdraw either.

A denial of the later try cannot settle the doubt: the credential may have been revoked in between, even by the first try itself. But roles are in the certificate and never change.
So the client now counts no doubt for a call that its own roles rule out. It still sends the call, so that a node denies it and the audit trail records that.

The test is `TestR18_AForbiddenChangeIsDeniedThoughItsFirstTryGotNoAnswer`.

**Cost.** None is known.
