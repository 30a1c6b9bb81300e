# D49: A site that woke from suspension thought itself in touch with its twin

Fixed. A node marks its answers as given alone if either of its clocks says that the twin's last answer is old.

**Who found it.** A tester of the core, by reading; a developer then showed it.

Suspected by a tester of the core, from the code. It was not seen on real nodes.

**How it could show.** A site's machines are suspended, the site is replaced, and a backup is erased. For up to 4 seconds after they wake, their answers carry no mark, so a client with the old map does not [check them](D10-replaced-site-restores-erased.md).

**Cause.** The age of the twin's last answer was taken by the monotonic clock, which stands still in suspension.

**Fix.** The wall clock, which goes on, must agree.

**Test.** `TestR8_ANodeThatWakesFromSuspensionIsOutOfTouch` moves the wall clock alone.

**Cost.** After a clock jumps ahead, clients check that node's answers with the other site for up to a second.
