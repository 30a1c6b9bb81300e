# L14: Restores and expiries were missing from the trail after a site's loss

Fixed. The twin keeps the entry of an expiry with its decision, and a restore waits for its entry to be copied.

**Who found it.** The review of 0.4.0.

## How it showed

East served a restore, or let a backup expire, and was destroyed at once. The link was whole, and the trail had no entry.

## Cause

Only a client's change waited for the copy, or left its event at the twin.

## Fix

Expiries and the locks of policies leave their events at the twin, named by their date and number. Restores, reads, searches and refusals wait for the copy for up to 1.5 seconds, while the twin is in touch. They go on without it, since a read needs only one site.
The history check now demands every expiry's entry, and the row of its own test that excused one demands it too.

## Test

`TestARestoreAndARefusalAreInTheTrailThoughTheirSiteIsLostAtOnce` and `TestAnExpiryIsInTheTrailThoughItsHomeIsLostAtOnce` in `node`.

## Cost

One crossing of the link for each restore, search and refusal, and up to 1.5 seconds just after the twin has failed. One more record at each site for each expiry.

**Attacked.** Two nodes that were cut from their cell made some of the other site's take themselves for out of touch, and so not wait for the copy: see [P5](P5-cut-off-nodes-fail-changes.md). A restore in the seconds after a cut is in [X4](X4-trail-of-cut-off-site.md).
