# L15: Exit 8 was given for an erasure that was done

Fixed. After a try that got no answer, only the judging log's word makes an error final, and otherwise the exit is 6.

**Who found it.** The review of 0.4.0.

## How it showed

The first try erased the backup, and its answer was lost. The credential was revoked. The second try was denied, and the client said "no backup was changed".

## Cause

Any lasting error ended the doubt about an earlier try, though a denial or an expired certificate says nothing of it.

## Fix

`Route.Change` notes each try that may have acted. After an error it withdraws the request, and keeps the error only if the log confirms that no copy has acted. See [L1](L1-late-copies.md).

## Test

`TestR18_ADeniedRepeatDoesNotHideAnErasure` in `node`. It fails when `Route.withdraw` returns the last error as it is.

## Cost

Exit 6 in place of 1, 2 or 8 where an earlier try is unaccounted for.

**Attacked.** By reading: a withdrawal that is denied too, and one at a judge that has restarted. Both give exit 6.
