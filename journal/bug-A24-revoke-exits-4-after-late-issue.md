# A24: `credential revoke` exited 4 for a credential that it had just revoked

Partly fixed. A late copy of an issue is refused once its credential is revoked, but one that overtakes the revocation can still make its repeat exit 4.

**How it showed.** In the [wider simulation](wider-simulation.md) (`cuts` 192007, `late` 193002), the network held up the first try of `credential issue`, and then the answer to `revoke`.
The copy arrived between the revocation's two tries. The client was told that no credential had that name, though it was revoked.

**Cause.** Each try of an issue dates the record anew, and a name is revoked up to a date. So the copy moved the record past the revocation, whose repeat took it for a later credential.

**Fix.** `refuseRevokedRepeat`, and `revoke` keeps the records that are marked as revoked.

**Test.** `TestR18_ALateCopyOfAnIssueEscapesNoRevocation` fails without either.

**Cost.** One more call to issue a name that has been revoked before.

**What is left.** The copy gets through after the revocation has chosen its date, at a node that has yet to get the new map. If the revocation's first try then ends before it marks the record, the repeat exits 4.
The certificate that the client holds is revoked all the same. `TestKnownBug_A24_ALateCopyOfAnIssueOvertakesARevocationThatIsThenRepeated` in `access` shows both, and is expected to fail.
No fix of this part has been tried. One may be for the record to keep its first date beside its last, and for the repeat to go by the first.
