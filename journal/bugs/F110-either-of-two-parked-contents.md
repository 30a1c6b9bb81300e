# F110: `wal-fetch --parked` gave either of two parked contents

Fixed. It needs a new client.

**Found by** a tester of the clients (a model).

**How it showed.** In a cut, two servers parked other bytes under one segment's name, one at each site. `wal-fetch --parked` and `cat --once --parked` exited 0 with whichever they met first.

**Cause.** The client compared both sites only if the first had nothing.

**Fix.** It compares them whenever the backup that it found is parked.

**Cost.** Two more calls for each parked segment, and up to 2 s if the other site is silent.

**Tests.** `TestR22_TwoContentsThatAreParkedAtTwoSitesAreRefusedToReaders`.
