# C14: Patterns left out files that they did not name

Fixed. Bytes that are not UTF-8 match only themselves, and a last `/**` is about a folder.

**Who found it.** The review of 0.4.0.

**How it showed.** One folder's name in Windows-1251, with `/*`, also emptied every other of its length. `build/**` also dropped a plain file `bin/build`. There was no note.

**Cause.** The matching library compares letters, and reads each stray byte as the same one. And it lets `/**` match nothing.

**Fix.** `tree.MatchGlob` gives each stray byte a letter of its own, on both sides. `find` uses it too, also when it ignores case. A file matches `X/**` only if it lies below X.
A rollback reads an older backup's patterns as its own program did, since that decides what the backup lacks.

**Test.** `TestAPatternLeavesOutOnlyWhatItNames`, which fails without the fix.

**Cost.** One field in the manifest. Backups may hold files that they left out before.

**Attacked.** By random patterns with `/**` and `!`, on backups of both releases. It held.
