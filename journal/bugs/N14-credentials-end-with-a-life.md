# N14: Revoked recovery credentials and spent tokens worked again on old images

Fixed. It closes [A4](A4-recovery-credential-returns.md) and [A38](A38-token-enrols-on-old-machines.md), and makes [A25](A25-recovery-credential-ends-early.md) the rule.

**Found by** a model that went through the known issues, limits and leads of 0.5.0.

**The problem.** A site that starts on images of whole machines looks just like one that lost power. 0.5.0 promised that these credentials
outlast a power cut, so they also outlasted their own revocation or use. Its pages call that unfixable, and it is, under that promise.

**The rule.** Within one life a cell forgets nothing. So a record names the lives in which it was issued, and is good only while one of them lasts.
A recovery credential has one. A token has two, and both sites log its use before a certificate leaves, so either can refuse a second key.
An enrolment checks the lives again after it has logged, since a site may go back between the question and the entry.

| Option | Result |
| --- | --- |
| Copies in the state folders, as in 0.5.0 | 316 lines, a second mark, two files and a poll of the voters. Images take the state folders back too. Removed. |
| Name a life by the token that tickets carry | It is in the log already, which made it the first choice. But a site that serves alone draws a new one at each change of leader, so one failed node would have ended every credential on the day for which they exist. Not built. |
| Name it by the cell's own term for the life | Chosen. Nothing more is stored on nodes. |

**Cost.** After a second power cut in mid-recovery, the administrator issues the credentials again, which one site can do. An upgrade from 0.5.0 ends open tokens.
So does a restart of each site, even months apart: a token is not carried over into a new life.

**Tests.** `TestR16_ATokenEnrolsOnceWhicheverSitesGoBack`, `TestR16_ARecoveryCredentialThatHasEndedStaysSo` and `TestR16_ARecoveryCredentialLastsAsLongAsItsSitesLife`.
The first two take their images from running machines. Earlier tests and scripts restarted the site to copy its disks, which now ends the credential
before it is revoked, so they would pass whatever became of the revocation. The tests of the copies went with the copies.

**A further find (N14a).** A token's time was judged by one node's clock, which the manual only mentioned. One made with `--valid-for 2s` enrolled after 4 s at a node
that was an hour slow, and one made at a node a year fast lasted a year. Its record now also has an end in each site's run time, which counts within the life that issued it.
Logged run time lags by up to half a minute, so an invitation and an enrolment each have it brought up to date, for one more log entry a site.
Test: `TestNoWrongClockMakesATokenLastLonger`.

**The history check needs no excuse for this rule.** Its `recoverAt` takes any denial of a recovery credential for a wrong answer. It runs only after the faults have ended and the cluster has healed,
and then only the other site is killed or cut off. A life ends if too few voters are sure of the log, or if the twin is found to be ahead, and neither can come of that. So by reading, the site cannot have restarted since the issue, and the check stays as it is.
