# D52: A site's own whole disks were called short after one start without them

Fixed. The packs that a cell copies from its twin are not counted on top of the marks.

Found by a tester of the fix of [D46](D46-older-disks-counted-more-packs.md), which caused it.

**How it showed.** East started once with its disks unmounted and was rebuilt. It got its own disks back, which lacked nothing, and west was lost.
`site replace west` demanded `--accept-loss`. With west on empty disks, both sites closed until `accept-old`.

**Cause.** The rebuilt log counted on from the marks, and then counted every pack that it copied once more.

**Fix.** The command that registers a copied pack says so, and the pack directory counts those apart.

**Test.** `TestR16_ASitesOwnDisksAreWholeAfterOneStartWithoutThem` fails both ways without the fix.

**Cost.** One field in that command, and one in the directory's totals.

**Attacked.** Marks that had never counted the copied packs stayed too low: [D57](D57-copied-packs-raised-no-mark.md).
