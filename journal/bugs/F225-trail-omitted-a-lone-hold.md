# F225: A source's trail left out a hold that one site had placed on a pattern

Fixed.

**Found by** a tester (a model).

**How it showed.** With a site down, `hold --source 'laptop-*'` exited 9, and `audit list --source laptop-1` lacked it.

**Cause.** The filter matched patterns only for `hold` and `release`.

**Fix.** It does so for `hold-alone` too.

**Cost.** None.

**Test.** `TestF225_ASourcesTrailHasALoneHoldOnAPattern`.
