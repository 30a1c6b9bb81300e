# A12: A `list` pattern spun a node after its client had gone

Fixed. A pattern of sources may stand for 256 patterns, like one of paths.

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
