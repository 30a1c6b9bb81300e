# A24: `credential revoke` exited 4 for a credential that it had just revoked

Fixed. All tries of an issue give certificates of one date, so a late copy cannot move a credential past its revocation.

**Who found it.** A developer who ran the simulation and the history check.

**How it showed.** In the [wider simulation](../wider-simulation.md) (`cuts` 192007, `late` 193002), the network held up the first try of `credential issue`, and then the answer to `revoke`.
The copy arrived between the revocation's two tries. The client was told that no credential had that name, though it was revoked.

**Cause.** Each try of an issue dated the record anew, and a name is revoked up to a date. So the copy moved the record past the revocation, whose repeat took it for a later credential.
The copy's own certificate was not covered either, if anyone still waited for it.

**Fix.** The deciding site's log keeps a record's first date and returns it, and the node signs with that.
A first fix, which stays, refuses a copy once its credential is revoked. It missed one that came after the revocation had chosen its date, at a node without the new map.

**Tests.** `TestR18_ALateCopyOfAnIssueThatOvertakesARevocationIsRevokedWithIt` in `access`, and `TestR18_ALateCopyOfAnIssueEscapesNoRevocation` for the first fix.

**Cost.** One more call to issue a name that has been revoked before. A repeat signs twice. The registry's command has one more field.

**What was rejected.** Keeping the first date beside the last, for the revocation's repeat to go by. It would exit 0 while the later certificate still worked.
