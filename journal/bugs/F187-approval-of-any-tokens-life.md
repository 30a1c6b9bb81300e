# F187: The approval of an invitation for an hour served for one of a year

Fixed. It needs format level 3.

**Found by** a tester of approvals (a model), by reading. A test then showed it.

**How it showed.** An officer approved an invitation with `--valid-for 1h`. The administrator repeated it with 300 days.

**Cause.** Approvals are matched by their text, which left that out.

**Fix.** The text has it. Below level 3 it does not, since nodes of 0.6.0 would word the same request differently.

**Cost.** An invitation that was approved before `upgrade finish` must be approved again.

**Tests.** `TestF187_AnInvitationIsApprovedOnlyForAsLongAsWasAsked`.
