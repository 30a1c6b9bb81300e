# A12: A `list` pattern spun a node after its client had gone

Fixed. A pattern of sources may stand for 256 patterns, like one of paths.

**Who found it.** The review of 0.4.0.

## How it showed

Four groups of 250 commas were four billion tries for each backup.

## Cause

The limit counted the braces, and not their choices.

## Fix

Both kinds of pattern share `choicesIn`.

## Test

`TestAPatternOfSourcesStandsForFewPatterns` in `api`.

## Cost

A pattern with more choices exits 2.

**Attacked.** A pattern within the limits still takes 30 ms over a name of 255 bytes, and neither `list` nor `find` looked whether its caller had gone. One page of a search could take most of an hour.
Both now look before each name. `find` refuses a path over which one match would take many seconds, which no path of up to 4,096 bytes with names of 255 does. `TestACostlyPatternStopsWithItsCaller` and `TestAListingStopsOnceItsCallerHasGone` show it.
Each fails without any one of those checks. At first neither tested that a search asks for a path's cost, or that a listing looks before each name.
