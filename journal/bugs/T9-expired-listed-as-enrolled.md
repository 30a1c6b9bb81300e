# T9: An expired credential was listed as enrolled

Fixed. A record has the end of its newest certificate, and the listing compares that with the cluster's date.

**Who found it.** The review of 0.4.0.

## How it showed

A credential that was kept for an outage exited 8 after 540 days, and was listed as `enrolled`.

## Cause

The record had no date of expiry.

## Fix

Issue, enrolment and renewal record it, and so does a person's first call. Of the two sites' dates the later counts. A token that ran out unused is `expired` too.
The records of earlier releases have no date until then, since their renewals left none.

## Test

`TestACredentialIsListedAsExpiredOnceItsLastCertificateOrItsTokenHas` in `enrol`.

## Cost

One more entry in each log for a renewal.

**Attacked.** Its script was run again. By reading, the report still expects the source of an expired credential, as it should.
