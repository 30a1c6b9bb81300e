# L53: `case open` exited 5 for a case that was open

Fixed. Once the opening is acknowledged, the command succeeds.

**Who found it.** A tester who checked a record of requests against the promises.

**How it showed.** The client's site was killed during the search that follows an opening. The command exited 5, and `case list` showed the case.

**Cause.** The client read the case again to show it, and returned that read's error as its own.

**Fix.** If that read fails, it shows the case as the servers acknowledged it, marked as unchecked.

**Test.** `TestACaseThatIsOpenIsReportedSoWhateverFailsAfterwards`.

**Cost.** None.
