# A30: Refused holds on a source, and refused changes to a case, left no audit entry

Fixed. A hold or release on a source, and an opening or closing of a case, is recorded when it is refused.

**How it showed.** Found by a tester of the operator's tools. A second `hold --source` of one name, a release of a hold that was not there and a refused `case close` added nothing to the trail. The same on one backup did.
`audit list --source 'a*'` also said "No events."

**Cause.** Their entries came only with the command that makes the change. The list compared the pattern as a name.

**Fix.** `auditingRefusals` notes each answer of those calls that exits 1, 3 or 4, once for each request. The list takes a pattern as `list` does.

**Test.** `TestRefusedChangesToSourcesAndCasesAreInTheTrail` in `access`.

**Cost.** A refusal takes an entry of the log, and waits up to 1.5 seconds for its copy.
