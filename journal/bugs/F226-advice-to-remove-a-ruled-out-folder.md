# F226: A case advised removing a folder that held a ruled-out one

Fixed.

**Found by** a model, by reading.

**How it showed.** `case show` named a folder among those "to remove at the source too", although an officer had ruled that a folder in it was somebody else's. Redactions spared that folder.

**Cause.** The advice left out the rulings.

**Fix.** The next line names what has been ruled out there, as `not_theirs` in JSON. Dropping the whole folder from the advice would have left the person's files at the source.

**Cost.** One field.

**Test.** `TestJ2_WhatIsRuledOutOutranksALearntNameButNotTheCasesOwnPath` now checks it.
