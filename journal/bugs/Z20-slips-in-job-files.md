# Z20: Slips in job files were taken, or refused without a line

Fixed.

**Found by** a tester who read public reports of other backup tools (a model).

**How it showed.** `-web1`, `exclude: tmp,cache` and `paths: [/home/*/Documents]` were taken as one odd name each. `- *tmp` and `[a.{o,so}]` got the YAML library's message, without their line.

**Fix.** Each is refused with its line and its remedy. A name that really has a leading dash or a comma goes in quotes within a list. A path cannot have `*` or `?` even in quotes, since people quote patterns by habit. Stored jobs are not judged anew.

Two job files were then written again in 54 ways that people save or type them. Each gave the same job or a message with its cause, except where a word had become another valid name, such as `records.` for a command.

**Tests.** `TestEachMistakeIsNamed` and `TestZ20_ADoubtfulItemIsTakenInQuotesWithinAList`.
