# F21: A policy's delay ran out while it could not be undone

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** A policy with a lock of seven years was set by mistake, and west went down. `policy undo` exited 5 for the rest of the delay, and the locks were set seconds after west was back.

**Cause.** An undo needs both sites, and the delay counted only the first site's run time.

**Fix.** A change also waits out the pause in expiry, which lasts as long as the sites were apart, up to a day.

**Cost.** A change that is wanted may take effect up to a day later.

**Test.** `TestR17_APolicyCanBeUndoneAfterTheSitesWereApartForAllOfItsDelay`.
