# I14: One early run moved a machine's start for good

Fixed.

**Found by** a tester who went by public reports on other tools (a model), as a lead.

**How it showed.** After one `job run` between a window's opening and the machine's own time, it started at the opening each night.

**Cause.** The agent took a run before its own time for a sign that the machine is never awake then.

**Fix.** A machine that is awake in the rest of the window counts as served at its own time. It costs nothing.

**Test.** `TestAnEarlyRunDoesNotMoveTheNextNightsStart`.
