# F265: Status pointed to a fresh start while nodes with the log were down

Fixed.

**Found by** a tester of the fixes to sites (a model).

**How it showed.** With six of twelve nodes up beside a blank twin, `status` named the runbook's steps that end in `--afresh`. With lost packs it did not say that replaced nodes can lend them. And its warning of old key shards outlasted the `shred` that it advised.

**Cause.** The first step was given whenever a cell had a leader at neither site. The second had no text. The warning looks for the file, which plain `shred` leaves.

**Fix.** That step is given only once all the cell's nodes answer; until then the advice is to start them. Lost packs get a step that names `--lend`. The warning says `shred -u`.

**Cost.** None.

**Test.** `TestACellIsNotGivenUpWhileNodesThatMayHaveItsLogAreDown` and `TestLostPacksMayYetBeLent`.
