# T15: One site's wrong clocks still set the time of `status` and the report

Fixed. Each site has one say, and this machine's clock settles it.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** By reading, then in a test. With one site 48 hours wrong and two nodes down at the other, `status` took the wrong time and named the right clocks as wrong. The report goes by that time, so it would have called every source missed.

**Cause.** The time was the median of all the nodes' clocks. This machine's settled it only while as many nodes answered at each site.

**Fix.** The middle one of the two sites' medians and this machine's clock, as for cases.

**Test.** `TestOneSitesWrongClocksDoNotMoveTheTimeHoweverManyNodesAreDown`.

**Cost.** None.
