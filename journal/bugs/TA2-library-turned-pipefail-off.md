# TA2: A failed dump was saved, since a library turned pipefail off

Fixed in 0.9.0.

**Found by** a tester (a model), with `library-turns-pipefail-off`.

**How it showed.** A script set the option, and sourced a file that ended with `set +o pipefail`. Half a dump was saved. The same happened if the file returned before it set the option.

**Cause.** The search of a sourced file told its caller only whether that turned the option on.

**Fix.** It tells whether the file leaves it on, off or untouched. A script with a pipeline is refused if a sourced file may have turned it off and nothing turns it on again.

**Cost.** That refuses a script whose pipelines all come before the file. A function that turns the option off is not followed.

**Test.** `TestTA2_*` in `internal/operator/agent`.
