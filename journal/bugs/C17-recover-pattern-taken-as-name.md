# C17: recover took a pattern for a name

Fixed. A pattern in a plan means its matches, and a source of just that name too.

**Who found it.** The review of 0.4.0.

**How it showed.** After one backup under the name `web*`, the step `sources: 'web*'` restored only that, with exit 0.

**Cause.** The plan used the rule of `list`, that a name beats a pattern.

**Fix.** It asks for both. Two other slips in a plan are now refused: a YAML tag, as in `!web2 web*`, and `overwrite: false` beside `delete: true`.

**Tests.** `TestARecoveryTouchesOnlyWhatIsNotBack`, `TestNoSlipPassesInSilence`, and the script `recover-pattern-taken-as-name`.

**Cost.** One more listing for each pattern.

**Attacked.** By 33 variants of a plan, each read rightly or refused with its cause. It held.
