# F354: A refused completion named a wrong quota

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** A multipart completion was rightly refused under a quota of 10 MiB, and the message gave the quota as 25 MiB.

**Cause.** The limit is raised for a completion by what would be counted twice, and the message showed that.

**Fix.** It shows the quota as it was set.

**Cost.** None.

**Test.** `TestF354_ARefusedCompletionNamesTheQuotaAsItWasSet`.
