# NR2: An import that its repeat overtook exited 8 after adding backups

Fixed in 0.9.0, by the fix of AR15.

**Found by** the tester of the record (a model).

**How it showed.** Two imports of one archive ran under one credential. When one ended, the other exited 8, which says that nothing was changed.

**Cause.** Both shared one approval, which the first to end withdrew, and the client passed the refusal's kind on.

**Fix.** An import that fails midway exits 6, whatever stopped it. A repeat finds that all is there. The trail still has a `denied` entry for the refused call, and the message still calls the import unfinished.

**Test.** `TestNR2_AnImportThatItsRepeatOvertakesDoesNotSayThatNothingChanged`. The tester's script knows only the exits 0 and 8, so it cannot tell.
