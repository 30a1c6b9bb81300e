# A8: `verify-receipt` passed altered receipts and exports

Fixed. Both sites sign an export, and a file that can be read in two ways is refused.

**Who found it.** The review of 0.4.0.

## How it showed

It exited 0 for an open case edited into a closed one, for a receipt whose signed values had moved to keys in capitals, and for an unsigned receipt with a true one inside.

## Cause

`encoding/json` ignores case and takes the last repeat. Of an export only the receipts were read, and nothing signed the rest.

## Fix

Both files are read with `go-json-experiment/json`, which refuses repeated names and matches case, and with unknown fields refused. Each site signs an export as its own log holds the case, with the list of its receipts.
Earlier receipts verify as before. An earlier export exits 1 unless `--receipts-only` is given.

## Test

`TestAFileThatCanBeReadInTwoWaysIsRefused` in `receipt`, and `TestAnExportIsValidOnlyAsBothSitesSignedIt` in `node`. The first fails with `encoding/json`, and the second without the check of the signatures.

## Cost

A new call, three more fields in an export, and a library in the program. An export needs both sites even if it has no receipt.

## What was rejected

Passing an unsigned export with a note: whoever alters one would only have to remove its signatures.

**Attacked.** Each kind of receipt that the 0.4.0 program writes was checked with this one, also with other line ends and with its keys sorted. All that verified then verify now, and its exports do with `--receipts-only`.
No alteration was found that passes. But `verify-receipt` read only 16 MiB, and so refused a true export of over 8,000 receipts. It now reads 512, and `e2e/locks` checks a file of 20.
