# One S3 request, one commit

## The problem

The endpoint read a bucket's settings and an upload's state when a request began, and acted on them later, in several steps.
Testers showed four ways in which that lost data or a hold: [G1](bugs/G1-put-judged-by-old-bucket.md), [G2](bugs/G2-upload-ends-twice.md),
[G3](bugs/G3-hold-after-the-commit.md) and [G4](bugs/G4-repeat-answered-by-one-site.md). The options below were reasoned through. Only the chosen ones were built, and none was timed.

## A bucket's settings

They are a record of cell 0, and the bucket's objects may be in another cell.

| Option | Verdict |
| --- | --- |
| The endpoint looks again just before the commit | An endpoint that freezes then still commits by old settings. It is kept for clusters below level 3. |
| The cell's log keeps a copy of the record, and refuses a commit that differs | A cell on old or empty disks has an old copy or none, so copies would need their own catching up. They also need a revision that rises across a bucket's deletion. A refused put of 5 GiB would be sent again. |
| **The gateway reads the record at the commit, and the log keeps only a fence** | The fence holds no fact that can be out of date. A refusal costs one more try of the commit, and no bytes. |

The gateway's read takes the place of the endpoint's look after each commit, so a put makes as many trips as before.
A change to a bucket costs one more entry in each site's log, and needs the bucket's cell at both sites.

The fence alone is not enough. A commit that one log took just before it may still be undecided, and would replace a version after the change had been acknowledged.
So the change also waits for those.

## The end of a multipart upload

| Option | Verdict |
| --- | --- |
| The version's commit also rewrites the upload's record | That record would change outside its history, by which sites on old disks compare records. |
| The completion first claims the upload by a change of its own | Another two-site round, and a claim whose endpoint has died must be taken back. |
| The abort carries a digest of the key's versions, as a delete does | Writers to a busy key would starve it. |
| **The version's record names its upload** | The log of the completion's home sees both the commit and the abort, and refuses the second. The row follows from the record, so copies of a cell have it too. |

The upload's record must then go before the version does. The home sees to that before each erasure, as it does for overwritten versions.
Two completions at two sites exclude each other by R22's reservation, which costs each completion one more trip between the sites.
If an endpoint dies between the reservation and the commit, writes to that key at the other site wait until its upload ends.
That was first left to the search for deserted uploads. With endpoints killed at 14 moments of a completion, two of the repeats then took over 70 s.
So a gateway now ends such an upload itself, if a try at its commit has failed and the endpoint then says nothing for 10 s. That helps puts under a condition too.
