# L18: A restore returned an open case's files without naming the case

Fixed. The look-up of cases reads a restore's paths as the restore does.

**Who found it.** The review of 0.4.0.

`restore --path /patients/9` falls back on `patients/9` when the source has no such absolute path. The look-up did not, and gave `open_cases: []`. Both now call `Layout.Select`.

Test: `TestFindAndRestoresPlaceAPathAsACaseDoes`. The fix costs nothing.

**Attacked.** A restore named no case for a backup that only may hold its files: see L27.
