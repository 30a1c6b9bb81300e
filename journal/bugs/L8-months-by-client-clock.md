# L8: The client's clock shortened a lock given in months

Fixed. The client sends months, and the servers count them from their own date.

**Who found it.** The review of 0.4.0.

**How it showed.** `--lock 2mo` and `--keep 2mo` ended three days early when the client's date was in another month.

**Cause.** `human.Span.API` turned months into days by `time.Now()`.

**Fix.** `api.Span` has `months`. Its nanoseconds still include the most that those can last, so a node of 0.4.0 errs on the long side and does not drop them.

**Test.** `TestR13_MonthsAreCountedFromTheServersDate`.

**Cost.** Two fields in `api.Span`. A client of 0.4.0 still counts by its own clock.

**Rejected.** Always taking the longest months is simpler, but locks for up to three days more than the calendar's months that the manual promises.

**Attacked.** By reading the spans of backups, `lock` and policies, and with `lock --for 2mo` on real nodes. Nothing was found.
