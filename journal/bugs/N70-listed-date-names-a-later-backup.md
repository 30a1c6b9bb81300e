# N70: a listed date named a later backup

`--at` reads a time without a fraction as its whole second, since that is how the text listing prints dates. JSON has milliseconds, but Go's encoder
leaves out a fraction of zero. So one listed date in a thousand stood for a whole second. If the source had a later backup in that second,
`cat latest --at` gave that one with exit 0, and `erase latest --at` would have erased it.

The short recorded check found it once, in CI. It had passed dozens of times before, and our first guess was that the check was wrong.
A loop of small backups then showed it at the 35th.

`list`, `find`, `recover` and `report` now always write three digits, through `human.Exact`. The test is `TestN70_ADateFromJSONNamesOneInstant`.

**Cost.** None is known.
