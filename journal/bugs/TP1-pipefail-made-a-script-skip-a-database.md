# TP1: The agent's pipefail made a working script skip a database

Fixed before any release had it. EX7's fix had caused it.

**Found by** a tester who attacked that fix (a model).

**How it showed.** In `if list | grep -q NAME; then dump NAME; fi`, the lister died of SIGPIPE, so the test was false. The job was saved without that database, and the last whole dump expired.

**Cause.** The fix assumed that pipefail can only make a script fail. It also changes every branch on a pipeline's status.

**Fix.** The agent adds the option only if no pipeline stands in a condition, before `&&` or `||`, after `!` or in a function, and the script never reads `$?`. It refuses the others, unless they name the option themselves.

**Test.** `TestTP1_PipefailNeverChangesAScriptsCourseUnasked`.

**Cost.** A harmless `dump | gzip || exit 1` is refused too, until its author adds the line.

**A later tester** found two holes in this fix. With `set -e`, a failed pipeline ends a subshell and leaves the script to go on, so a pipeline in a subshell, a substitution or a background job of such a script now counts as tested. And the word `pipefail` in an inner shell's command turned the option off; it is now added whenever no pipeline is tested.

The same tester's `probe-scripts` showed two scripts that were refused for nothing: one that sources a quoted path, and one whose sourced library sets the option. Quotes are now read, and the option counts where a `set` command names it, in a library too. The bare word no longer counts, so an inner shell's option does not vouch for a tested pipeline outside it. A path with a wildcard or a backslash was taken for a missing file, and now counts as one that cannot be searched (`TestTP1_ASourcedFileIsReadAsTheShellWould`).
