# N77b: `release --source` exited 4 although it had released the hold

Fixed, for the one way in which it could be made to happen. The simulator's run left too little to show that it went the same way.

**Found by** the simulator, with `forward+park` 21445.

**How it showed.** A release took effect at both sites. The first went on old disks 0.4 s later, and the client was told that there was no such hold.

**Cause.** Only the first site's log remembers that a change to the map has acted. It forgot that, and got the map back from its twin. A second copy of the request was then refused by looking at the map,
before any log had judged its ticket, which had perished.

**A wrong guess.** The first test lost the answer and let the client try again. That passed, since a client that has had a doubt has the log settle it. It takes a copy that acts without the client's knowledge.

**Fix.** A change to the map is refused only under a ticket of the log's present life. Under any other the answer is Stale, and the command exits 6. It costs nothing.

**Test.** `TestN77b_AReleaseThatTheFirstSiteHasForgottenIsNotCalledAMistake`.
