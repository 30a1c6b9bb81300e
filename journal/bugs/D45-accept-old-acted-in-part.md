# D45: `site accept-old` exited 5, and had opened some cells

Fixed. It exits 6 and names the cells that took the word.

**Who found it.** A tester of the operator's tools.

**How it showed.** East was on old disks with west down, and its cell 1 had yet to start. The command exited 5, which means that nothing changed. Cell 0 restored an erased backup from then on.

**Cause.** The client asks all cells at once, and returned the first error with its own kind.

**Fix.** If any cell has taken the word, or may have, an outage elsewhere is exit 6. The message says which cells, and how much they have forgotten.

**What was not taken.** Asking every cell first would refuse the word while one cell is lost, which is when the rest are needed most.

**Test.** `TestR16_AWordThatOnlySomeCellsTookIsNotCalledUnavailable`, which fails without the fix.

**Cost.** None.
