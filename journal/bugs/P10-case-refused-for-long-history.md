# P10: No case could be opened for a hard-linked file with over 1,024 versions

Fixed. A case takes 25,000 other names and versions of them.

**Who found it.** The review of 0.4.0.

Each version counted against the limit for paths, and all were sealed in the one command that opens the case. They now have a limit of their own, and go in commands of 256 KiB. The refusal past that names one of them.

Test: `TestACaseTakesThousandsOfHardLinks`. An opening with other names takes one more command or more at each site.

**Attacked.** A file with 24,900 hard links went through `case open`, `show`, `redact` and `close` on real nodes.
