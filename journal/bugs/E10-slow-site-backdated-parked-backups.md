# E10: A site that returned with slow clocks backdated parked backups

Fixed.

**Found by** a tester of outages (a model).

**How it showed.** West came back two days slow. A backup that east had parked was dated two days earlier, and its lock of a day was listed as over.

**Cause.** When the sites are over a day apart, the earlier dates things. The commit then took the right date for a fast one.

**Fix.** The later site's date counts if both the backup's own date and its client's clock side with it. The client's time is in the backup's ID.

**Options.** Always taking the later date would let a site that returns 200 days fast lengthen every parked lock by as much.

**Cost.** If a site and a client are both fast by over a day, and the site still is at the commit, the backup keeps that date and its lock ends that much later.

**Tests.** `TestR24_ASiteThatReturnsWithWrongClocksMovesNoParkedBackupsDates`.
