# TP6: The agent closed a command's standard error, and saved the fragment

Fixed before any release had it. MA6's fix had caused it.

**Found by** a tester who attacked that fix (a model).

**How it showed.** In `dump > >(filter)`, the filter outlived the script and reported its progress. It died of SIGPIPE, and 37 of 100 MB were saved as whole.

**Cause.** The command's standard error had become a writer that is no file. Package `exec` then makes a pipe, and closes it 2 s after the command has exited.

**Fix.** The agent makes one pipe of its own, and reads it for as long as any process holds it.

**Test.** `TestTP6_ACommandWritesToAFileThatOutlastsIt`.
