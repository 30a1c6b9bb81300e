# D30: A running cell never learnt that its twin had got ahead of it

Fixed. A cell's leader watches its twin, and ends the cell's life if that has a record which no change under way explains.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** Both sites went back to images of whole machines, and served. East then got its own disks again. West kept running and was "healthy", but lacked a committed backup
and a hold, and restored a backup whose erasure had been acknowledged. That lasted until west's next restart. A `reinstate` that exited 6 half way stayed so too.

**Cause.** Only a cell that started compared itself, and it only took.

**Fix.** `rebuild/ahead.go`. Each second the leader asks for the twin's fence and its count of commits and removals. When the fence has moved, when the count exceeds its own, and
every two minutes, it reads the twin's summaries. `catalog.Missed` picks only records that adoption should change.
In case it does not, the cell logs a digest of them first. A later life that finds the same goes on serving, and `status` names one of them.

Adopting in a cell that serves was rejected: cleanup, leases and tickets are made safe for that only at a start.

**Tests.** `olddisks/forward_test.go`. All fail without the fix.

**Cost.** One call a second for each cell. A reading of 34 bytes for each record after each election and restart of the twin, and every two minutes, or less often so as to take
at most a hundredth of the time. For a second or two after the newer disks have started, the other site still gives its old answers.

**Attacked.** With one cell or two, and either site returning, a backup, a lock, an erasure and a hold on a source all reached the running site, and a backup made meanwhile stayed.
A case did not, and a map that was changed meanwhile was not merged: [D42](D42-parted-maps-and-cases.md).
