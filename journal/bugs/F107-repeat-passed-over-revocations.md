# F107: A repeat of `--once` passed over revocations

Fixed.

**Found by** testers (models), by reading.

**How it showed.** A credential that was revoked while its repeat ran still extended the lock. And a valid credential's repeat was answered with what another had parked, which an officer may erase if that one turns out revoked.

**Cause.** A repeat skipped the second look at its caller that a commit takes, and did not ask who had parked the name.

**Fix.** It takes that look. Only what the same credential has parked answers for it.

**Cost.** Another credential's repeat parks the same bytes again.

**Tests.** `TestR26_ARepeatIsJudgedByARevocationThatComesWhileItRuns` and `TestR24_WhatAnotherCredentialHasParkedAnswersForNoRepeat`.
