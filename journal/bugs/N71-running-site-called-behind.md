# N71: A site that never stopped was called behind

Fixed, by reading. No answer was wrong.

**How it showed.** Once in about 110 faults of the recorded check, `list --site east` exited 5, 0.2 s after an emptied west began to serve again. It said that east was behind.

**Likely cause.** A node marks its answers as given alone until it next reaches its twin. The client then compares the two sites, while commits go on between its looks. The very interleaving was not reproduced.

**Fix.** If a cell that has not restarted seems behind, the client asks once more after 1.25 s. The second answer is checked like the first. A site that really is behind is refused that much later.

**Cost.** A site that is behind is refused 1.25 s later.

**Test.** `TestR16_ARunningSiteThatSeemsBehindOnlyForAMomentIsAskedAgain`, with mock nodes.
