# A6: A reused nonce released a legal hold with no audit entry

Fixed. A change and its audit entry are one entry of the log, and a request's ID serves one caller and one change.

**Who found it.** The review of 0.4.0.

## How it showed

A release of a hold on a source carried the nonce of an earlier `case open`. It was done, and not recorded. A hold that carried an earlier hold's nonce was recorded and answered as done, but not placed.

## Cause

The client chose the nonce. The trail dropped any event whose nonce it had seen, and holds and policies knew a repeat by the nonce alone.

## Fix

The state machine that makes a change records its events, with no nonce. It keeps a hash of the caller and the change under the request's ID, and refuses that ID for anything else. See [L1](L1-late-copies.md).

Logging "no such backup" opened a new way in: a request with an open upload's own ID would have hidden the entry for the lock that its commit brings. That ID is refused.

## Tests

`TestTheTrailHasEachChangeAndNoOtherWhateverItsRequestsID` in `node`, `TestARequestsIDServesOneCallerAndOneChange` in `requests`, and `TestNoRequestTakesTheIDUnderWhichACommitsLockIsRecorded` in `twin`.
The first takes the place of the two tests that showed the bug, whose field is gone. It fails when `Request.Used` compares no hash.

## Cost

None beyond L1's.

**Attacked.** By reading: every nonce that the trail still goes by is random, or a hash that includes the caller's serial. A repeated `find` with one nonce hides only its own repeats, for a day. It held.
