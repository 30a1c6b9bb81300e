# A24: `credential revoke` exited 4 for a credential that it had just revoked

Fixed. A late copy of an issue is refused once its credential is revoked, and a repeated revocation reports what it has marked.

**How it showed.** In the [wider simulation](wider-simulation.md) (`cuts` 192007, `late` 193002), the network held up the first try of `credential issue`, and then the answer to `revoke`.
The copy arrived between the revocation's two tries. The client was told that no credential had that name, though it was revoked.

**Cause.** Each try of an issue dates the record anew, and a name is revoked up to a date. So the copy moved the record past the revocation, whose repeat took it for a later credential.

**Fix.** `refuseRevokedRepeat`, and `revoke` keeps the records that are marked as revoked.

**Test.** `TestR18_ALateCopyOfAnIssueEscapesNoRevocation` fails without either.

**Cost.** One more call to issue a name that has been revoked before.

**What is left.** By reading, a node that has yet to get the revocation's map still lets such a copy through. If the revocation's first try also ends before it marks the record, the repeat exits 4.
The certificate that the client holds is revoked all the same.
