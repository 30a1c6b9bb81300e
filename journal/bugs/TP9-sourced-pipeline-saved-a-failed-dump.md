# TP9: A pipeline in a sourced file, or after `eval`, hid a failed dump

Fixed in 0.9.0.

**Found by** a tester who attacked EX7's fix (a model).

**How it showed.** A script for `/bin/sh` sourced a file with `dump | gzip`, and a failed dump was saved.

**Cause.** Only the script itself was searched.

**Fix.** The search follows files that are sourced by a plain absolute path. Any other sourced file, and `eval`, counts as a pipeline whose status is tested.

**Test.** `TestTP9_APipelineInSourcedTextHidesNoFailure`.

**Cost.** Such a script needs bash and `set -o pipefail`, even if it has no pipeline.
