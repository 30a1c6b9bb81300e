# A16: A full map blocked revocations and holds on sources

Fixed. A change to the map may take 6 MiB, which holds all of its parts at their limits.

**Who found it.** The review of 0.4.0.

## How it showed

After 63 policies of long patterns, a revocation failed with "a command of 1048608 bytes is past the limit".

## Cause

The limits of policies, quotas, holds and revocations add up to nearly 4 MiB, and a command had 1.

## Fix

`Machine.MaxCommand` gives the map more, as it does for [P12](P12-sized-cluster-does-not-fit.md).

## Test

`TestPoliciesAndQuotasLeaveRoomForARevocationAndAHold` and `TestTwoOfTheLargestMapsFitInACommand` in `node`.

## Cost

None, until a map is that large: clients fetch all of it.

## What was rejected

A budget in bytes for each part: 20,000 revocations alone take 800 KB, so the stated limits would have had to fall.

**Attacked.** An administrator could still fill the map, with a field that no release knows inside a policy, or with a node's rack of megabytes. The first is now dropped ([A3](A3-requests-decode-large.md)), and a node's texts have 512 bytes each.
