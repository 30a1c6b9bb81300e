# N53: A hold was said to stand while its release was in doubt

Fixed. No release had it.

**Who found it.** A tester.

**How it showed.** The link was cut just after the twin had decided a release, which exited 6. The officer placed the hold again at the home, and was told that it was there already. Once the link was back there was no hold.

**Cause.** The home's record still had the hold, and the home did not look at its own open intent.

**Fix.** A hold whose release is open counts as absent, both for a new lone hold and for one that comes from the twin. The home then asks for that release to be cancelled.
The second part matters since [N39](N39-change-before-the-hold-arrives.md): lone holds now cross before the release is settled.

**Cost.** Such a release is cancelled, and must be repeated.

**Test.** `TestR26_AHoldThatIsRepeatedAfterAReleaseInDoubtStands`.
