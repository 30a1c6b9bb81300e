# F108: Quotas counted parked bytes twice, or not at all

Fixed.

**Found by** a tester (a model), by reading.

**How it showed.** A backup that fitted was refused if a parked one was committed while it was judged. And a source whose only backups in an earlier cell were parked was never charged for that cell.

**Cause.** The parked bytes and the account are read one after the other. Another cell's answer left out what it had parked.

**Fix.** A refusal is tried again if the parked bytes have fallen meanwhile. A cell answers with its parked bytes too.

**Cost.** A refusal beside parked backups asks once more.

**Tests.** `TestParkedBytesCountOnceAndInEveryCell`.
