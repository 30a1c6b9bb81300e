# D78: A redaction never ended once the twin had lost its copy's key

Fixed. A home hands over the key of a copy that it has yet to file.

**Who found it.** The simulation, in seed 325250 of `forward`.

**How it showed.** The twin had decided a redaction, and then got a mix of disks: its log kept the copy, and too few of its nodes the key. The redaction stayed open for good, the cluster never became healthy, and neither backup restored at the twin. The home still had the original.

**Cause.** Since [D26](D26-redacted-copy-key-at-one-site.md) the home files a copy only once the twin has its key. The twin asks the home for a key that it lacks, and the home knew no such backup.

**Fix.** The home also looks in the open redaction. If it cannot read that key either, it says "unavailable" and never "lost", so that it does not go on to destroy the original's.

**Test.** `TestR6_ATwinThatHasFiledACopyAndLostItsKeyGetsItFromTheHome` fails without the fix.

**Cost.** None.
