# F120: A blurred pattern let a reader guess the redacted name

Fixed. The first fix of F5 caused it, and no release had it.

**Found by** the developer of that fix (a model), by reading.

**How it showed.** A redaction of `ann` turned `scanner` into `sc???er`, and `annsmith` into `???smith`.

**Cause.** Only the name's own letters were hidden, so the rest of the word gave them away.

**Fix.** Every character of the stretch becomes `?`, and all under it in a skipped path is hidden too. That matches more, so a rollback names what only it spares, and exits 1.

**Rejected.** Leaving a longer word whole shows `annsmith` outright. A digest of the word would let a guess be checked. `?*` would leave `--delete` nothing to remove.

**Cost.** A rollback to such a copy exits 1 if the excluded file is there, or a new one with a name as long.

**Test.** `TestF120_ABlurredPatternShowsNoLetterBesideTheName`.
