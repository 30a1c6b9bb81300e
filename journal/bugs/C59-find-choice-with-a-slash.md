# C59: `find '{/a,/b}'` matched nothing

Fixed. Each choice may start with `/` or `./`, as a whole pattern may.

**How it showed.** Found by a tester of the client, by reading. The search exited 0 with no match, though the backup had both paths.

**Cause.** Only the pattern's first byte was looked at.

**Fix.** `unroot` in `api/find.go` goes into a first `{a,b}`. Only the choices with a slash are matched from the source's root.

**Cost.** None is known.

**Test.** `TestAChoiceInAPatternMayStartWithASlash`.
