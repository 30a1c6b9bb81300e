# Q5: The start of a parked backup's ID erased a saved one

Fixed. A start is compared with the parked backups of both sites.

**Found by** a tester of the core (a model).

**How it showed.** An officer erased a parked backup by its first four digits. A saved backup of another source started alike, and was erased.

**Cause.** To spare restores a wait for a site that is away, parked backups were searched only if no saved one matched. With `--site`, the other site's never were.

**Fix.** Both sites are always asked. An erasure or a redaction refuses a start unless both have answered. A restore needs only one site, so it goes on.

**What failed.** The first fix added the stricter search to the Go package, and the command never called it. Its test did not go through the command. A tester of the fix (a model) erased the wrong backup by freezing a site for five seconds.

**Cost.** While a site is silent, a command that is given the start of an ID waits two seconds for it.

**Test.** `TestQ5_TheStartOfAParkedIDNamesNoSavedBackup`, and `TestQ5_NoErasureGoesByTheStartOfAnIDWhileASiteIsSilent` for the command.
