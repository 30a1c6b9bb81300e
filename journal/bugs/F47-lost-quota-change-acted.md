# F47: A change of a quota that the twin had decided and lost took effect, once

Open. The cause is not established, and it may lie in the test.

**Found by** a run of CI on a busy machine, in `TestR18_AQuotaThatTheTwinDecidedAndLostNeverActs`.

**How it showed.** The change had exited 6. After west went back to other disks, east listed the new quota where the test wants the old. The output does not say in which of the test's two rounds. In the second, it would break R18.

**A guess, from reading.** `cutAfterDecision` keeps one flag for all calls. If the leader and the driver ask for the decision at once, the cut fails one call, which clears the flag, and the other's answer gets through. The home then rightly makes the change.

**To settle it,** have the test assert that east's intent is still open after the cut, name its round, and run many copies on a busy machine.
