# C49: A restored stream went to whichever account had its old number

Fixed. A stream is saved with its owner's and group's names, as any file is.

**How it showed.** Found by a tester of the client. A dump that one account had backed up belonged to an unrelated one on a new machine, with exit 0 and no note.

**Cause.** The stream's entry got only the numbers.

**Fix.** `Node.Own` in `source/owners.go`. Earlier streams have no names, and keep their numbers.

**Test.** `TestAStreamHasItsOwnersNames`.

**Cost.** One look-up of each name in a process.
