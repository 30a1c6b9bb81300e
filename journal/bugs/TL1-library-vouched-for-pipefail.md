# TL1: A failed dump was saved, since a library named pipefail

Fixed in 0.9.0. Left by the fix of TP1, and never released.

**Found by** a tester (a model), with `library-vouches-for-pipefail-that-it-never-sets`.

**How it showed.** A script sourced a library with `HOST=$(set -o pipefail; ...)`, and ran `dump | gzip || exit 1`. The agent saved 600,000 of 810,527 bytes as the latest dump.

**Cause.** Any `set` that named the option counted, whatever its sign, and even in a subshell.

**Fix.** Only a command that turns the option on in the script's own shell counts (`agent/pipefail.go`). In a sourced file it must also be outside any branch or function, and not be turned off again. `builtin set` and `command set` count too.

**Cost.** A script that sets the option only in a subshell, and tests a pipeline, is refused until it sets it for itself. A script that sets it in a branch or a function of its own is still trusted, since its author has chosen where it holds.

**Tests.** `TestTL1_*` in `internal/operator/agent`.
