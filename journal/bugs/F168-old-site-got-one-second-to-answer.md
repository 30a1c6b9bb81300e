# F168: A site that was to be replaced got one second to answer

Fixed. It needs the new client.

**Found by** a tester of the fixes for sites and disks (a model).

**How it showed.** In a cut, two seconds of lost packets between the administrator and east let `site replace east` drop a working site and its hold.

**Cause.** F24's check had ten seconds as its limit, but called each node once, and a call gives up after one.

**Fix.** It dials again until a node answers, all refuse the connection, or ten seconds have passed.

**Cost.** Replacing a silent site takes nine seconds longer.

**Test.** `TestR8_AFewSecondsOfSilenceDoNotMakeASiteLost`.
