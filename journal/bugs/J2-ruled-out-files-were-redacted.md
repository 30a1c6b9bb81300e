# J2: Files that the officer had ruled out were destroyed

Fixed. An inclusion teaches a case no names, and what is ruled out outranks every learnt name.

**Found by** a tester (a model), with `ruled-out-files-are-redacted`.

**How it showed.** Two backups of one mount point were named through a symlink. The officer included the lookalike in one and ruled it out in the other. `case redact` took both.

**Cause.** An included lookalike was followed like a path of the case. Its real path was learnt for the whole source, and a rule-out only silenced the search for lookalikes.

**Fix.** `heldIn` keeps the places that rest on a ruling apart, and no led path, alias, hard link or fingerprint is learnt from them. The places that are ruled out are taken out of all that learnt names and inclusions reach.
If one lies inside such a folder, the rest of that folder goes and it stays. A hard link there stays too. Only a path that the officer gives outranks a rule-out, since that is how a mistaken one is undone.

An included symlink used to lose its target through the learnt name. The redaction now takes the target in that one backup.

**Cost.** A hard link of an included file is no longer sought in other backups. Names that 0.6.0 learnt from an inclusion cannot be told from others, so they stay in a case that is open at the upgrade.

**Tests.** `TestJ2_AnInclusionTeachesACaseNothingOfOtherBackups`, `TestJ2_WhatIsRuledOutOutranksALearntNameButNotTheCasesOwnPath`, and `TestACaseErasesAllOfThePatientAndNothingElse`.

**A bug of the fix.** At first a rule-out also beat an inclusion below it. A tester of the fix (a model) ruled a folder out, included a lookalike inside it, and closed the case over that. The ruling on the narrower path now counts: `TestJ2_AnInclusionCountsInsideAFolderThatIsRuledOut`.
