# F229: In a cut, a report counted one site's parked backups as all

Fixed.

**Found by** a tester (a model).

**How it showed.** With `--site`, the report's `parked` left out the other site's backups, and `partial` was empty.

**Cause.** The figure came from `status`, which keeps to the named site, and `partial` from the listing, which asks both.

**Fix.** The report counts the parked backups that it lists, and gives the greater figure.

**Cost.** None, since it makes no further call.

**Test.** `TestV12_TheReportHasWhatEitherSiteTookAloneOrSaysThatItIsPartial` now checks the figure.
