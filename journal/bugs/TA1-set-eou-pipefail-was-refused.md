# TA1: A script that began with `set -eou pipefail` was refused

Fixed in 0.9.0. Caused by the fix of TL1, and never released.

**Found by** a tester (a model), with `set-eou-pipefail-is-refused`.

**How it showed.** The job saved nothing, and asked for an option that its script had set.

**Cause.** The agent wanted the `o` as the last letter. The shell takes it anywhere.

**Fix.** So does the agent.

**Test.** `TestTA1_*` in `internal/operator/agent`.
