# When two changes of policy clash

## The problem

A change of policy is refused if somebody else has changed the policies since its caller looked at them. In run 11402 of [the recorded check](recorded-check.md), a `policy remove` was refused so although nobody had.
It began two seconds after cell 0 had been killed at both sites to get its disks back, and took five seconds.

The test for a clash was the policies' revision. But that also rises when a restarted cell voids a change that it may have lost, and when two maps are merged, even if no policy is involved.
The record does not show which of the two happened here. The new test gets the same refusal from a merge.

## Options

| Option | Verdict |
| --- | --- |
| Count the revisions that changed nothing, as was already done for changes that take effect | Not built. Two histories can give one revision to different policies, so a merge would still have to refuse. |
| Compare a digest of the policies | Not built. It would miss a change that was made and then reversed. |
| **Give each change by a person a random name, and compare that** | Kept. Nothing else touches the name, except a merge that has to combine different policies. The count is gone. |

Clients of 0.5.0, and policies that nobody has changed since 0.5.0, have no name. The revision still decides for them.
