# F194: The pause in expiry was lost with the disks of the site that had counted it

Fixed.

**Found by** a tester of old disks (a model), with a script.

**How it showed.** West was down for a minute, and a lock was refused. West returned, and east's data folders were then emptied. The backup expired 21 s after west's return.

**Cause.** Each cell logged only its own count, and a site that is off counts nothing.

**Fix.** A leader reads its twin's pause at the start of its term, and whenever the two are in touch again. It logs that if it is longer than its own. If east loses its disks before west has met it, no copy of the count exists.

**Cost.** One probe of the twin, with a tick, after each election or silence.

**Test.** `TestF194_ThePauseInExpiryOutlastsTheDisksOfTheSiteThatCountedIt`.
