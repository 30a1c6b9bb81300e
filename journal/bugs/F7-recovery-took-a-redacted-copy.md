# F7: `saved: /srv` took the redacted copy of another job

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** One job saved `/srv`, and another `/srv/app` and `/srv/ann`. Once `/srv/ann` was redacted, the plan failed with exit 2, or restored `/srv/app` alone with exit 0.

**Cause.** The copy lists its old top among its paths, and that passed for a named one.

**Fix.** `Manifest.NamedPaths` leaves it out. Clients sort their paths, so a top that comes last of several was added. That holds for existing copies too, which a new field would not have done. With no named path left, the top is now added twice.

An earlier release's copy from which every named path was redacted has the same manifest as a backup of its top. Its tree differs, since the top is only implied there. So a recovery opens such a copy, if it has no files, and looks. That costs an entry in the audit trail.

**Tests.** `TestF7_ARecoveryPassesOverAnOldCopyWithNoNamedPathLeft`, `TestARedactedCopyIsReadAsItsOriginalWas` and `TestF7_ACopyWithNoNamedPathLeftKeepsItsTopAndDoesNotNameIt`.
