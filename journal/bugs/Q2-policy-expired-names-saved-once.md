# Q2: Policies expired backups that were saved once

Fixed. Backups that 0.6.0 both parked and committed need the step in the changelog.

**Found by** a tester of the core (a model).

**How it showed.** Daily logs were saved with `--once --park` during a cut, and a policy later expired all but the newest. So it did with a stream that was saved plainly and then again with `--once`.

**Cause.** A record was marked as independent if its commit had a condition on the name, which parking had not. A repeat left the earlier record as it was.

**Fix.** A parked record is independent if it is to be saved once. A repeat without `--keep` gives any other record an open-ended keep of 200 years, and so does the commit of one that 0.6.0 parked.

**Options.** Making the earlier record independent would change what its successors had been compared with. A new field would wait for `upgrade finish`, by when a parked backup has long been committed. The keep works in the formats of 0.6.0.

**What is left.** Once 0.6.0 has committed a parked backup, its record does not say that it was saved once. It looks like any dump with a date in its name.

**Cost.** One more change for such a repeat.

**Test.** `TestQ2_NoPolicyExpiresANameThatWasSavedOnce`.
