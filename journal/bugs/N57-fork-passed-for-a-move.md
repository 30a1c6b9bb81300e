# N57: a fork of the trail passed for a move

A change copies its audit entry to the twin before it is acknowledged. But only the leader's background job logged that the entry had been copied.
If the twin went away just then, and both sites' histories later parted, the fork was recorded as `trail-moved`, and `audit verify` passed where the manual promises exit 1.

It showed as a rare failure of `TestR16_ARunningSiteTakesUpTheEntriesOfItsTrailThatReturnWithTheTwin`. With that job delayed by 3 s the test failed 4 times of 4.
The change now logs the note itself, once for each batch, and the test then passed 6 times of 6 with the same delay.

**Cost.** Each batch of changes logs one more note. No time was measured.
