# F57: A node began and ended lives of its cell without pause

Fixed.

**Found by** repeating V4's test. In 3 of 20 runs it never ended, and took over 20 GB.

**How it showed.** Five nodes of twelve ran a life on old disks when the other seven returned. The node with the best log began a new life, ended it and restarted, hundreds of times at one instant of simulated time.

**Cause.** A poll said that the strongest life was outdone, and every running node took that for its own end, the new life's first node too. The old life's nodes poll once a second at most. On real machines the restarts therefore stop within about a second, but in simulated time that second never passed. 0.6.0 has the same code.

**Fix.** A life does not begin while one that it outdoes still has a majority.

**Cost.** None: no other node joined such a life before.

**Test.** `TestF57_ANewLifeWaitsForTheEndOfOneThatItOutdoes`.
