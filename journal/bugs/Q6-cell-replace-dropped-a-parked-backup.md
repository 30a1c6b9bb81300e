# Q6: `cell replace` lost a parked backup without `--accept-loss`

Fixed. It is refused while another cell of that site has parked backups.

**Found by** a tester of the core (a model).

**How it showed.** A backup was parked in east's cell 0, with packs in its cell 1. That cell was stopped and replaced, with exit 0 and a warning, and the backup was lost.

**Cause.** The cells that stay were asked for the backups that they hold back, and not for their parked ones.

**Fix.** Their leaders' counts of parked backups are a loss that must be accepted.

**What is left.** A cell that has no leader cannot say what it has parked. The command still only warns of that, as it must for the cell that is lost.

**Cost.** A parked backup with no pack in that cell holds the replacement up too, until it is committed.

**Test.** `TestQ6_ACellIsNotReplacedWhileAnotherHasParkedBackups`.
