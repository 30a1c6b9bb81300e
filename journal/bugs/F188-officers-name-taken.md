# F188: An administrator could act under an officer's name

Fixed.

**Found by** a tester of approvals (a model), who saw it once.

**How it showed.** An administrator alone issued an `admin` credential called `alice`, which was an officer's name. The audit trail and the list of approvals give a credential's acts under its name.

**Cause.** Only roles decided whether a credential needed approval.

**Fix.** A credential with an officer's name needs approval, whatever its roles, unless she issues it herself.

Other names can still be given out again without approval, as when an administrator has lost a laptop. The trail's entry for the issue says who did that.

**Cost.** None.

**Tests.** `TestF188_NobodyTakesAnOfficersNameAlone`.
