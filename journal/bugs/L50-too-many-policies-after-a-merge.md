# L50: After a merge had left over 64 policies, none could be set again

Fixed. A preview takes as many policies as the cluster has.

**Who found it.** A developer, by reading the fix of [L43](L43-merge-dropped-a-policys-removal.md).

**How it showed.** Two histories each added 33 policies, and met. All 66 then kept every backup, as they should. But `policy set` said that there can be at most 64, so the operator could not end that.

**Cause.** The command previews each change first, and a preview refused more than the limit. A merge may pass it, since it must drop no policy.

**Fix.** `servePreview` in `retention/plan.go`. No policy can be added until fewer than 64 are left.

**Test.** `TestR17_MorePoliciesThanTheLimitCanBePreviewedAfterAMerge` fails without the fix.

**Cost.** None.
