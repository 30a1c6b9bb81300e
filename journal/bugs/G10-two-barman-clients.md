# G10: Two Barman clients stored one WAL name, and both exited 0

Fixed.

**Found by** a tester of the connectors (a model), who showed the known gap N68b with a script. A server and its clone archived other bytes under one name at the same moment, and one segment was lost.

**Cause.** The manual's `archive_command` looked first and then stored, with no condition. Barman cannot send one.

**Fix.** The endpoint takes the tag `lockvault=once` for `If-None-Match: *`, and the recipe has Barman send that tag. It still looks first, so that a repeat with the same bytes succeeds.

Storing the segment with another tool would have copied Barman's layout into the recipe. Recognising Barman by its user agent would have changed its behaviour unasked.

**Cost.** One tag has a meaning that Amazon does not give it, and a PUT with it takes the steps of a conditional one. The time was not measured.

**Tests.** `TestTheBarmanRecipeRefusesAClonesWAL`, and the step `G10` of `TestEndpoints`.
