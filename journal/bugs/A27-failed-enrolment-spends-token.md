# A27: `enrol` exited 5 with the second site down, yet spent the token

Fixed. Exit 5 leaves the token unspent, and a token that is spent is in the audit trail.

**How it showed.** Found by a tester of the operator's tools. With west down, `enrol` exited 5. The machine was listed as enrolled, the trail had no entry, and the token was refused at any other path.

**Cause.** The first site logged the key before the second was known to answer, and the entry came last. The client took the call for one that changes nothing.

**Fix.** The node first asks the second site, as it does for an issue. The entry is recorded in the same step of the log as the key. A failure after that, or a try without an answer, exits 6.

**Test.** `TestAnEnrolmentThatIsUnavailableHasNotSpentItsToken` in `access`.

**Cost.** One more call for each enrolment. Its entry is in the deciding site's trail, once however often it is repeated. The registry's command has one more field.
