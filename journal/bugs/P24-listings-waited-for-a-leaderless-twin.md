# P24: Every listing page waited 4 seconds for a twin without a quorum

Fixed. A twin that seems to have no leader is given a quarter of a second for a listing that only checks another.

**Who found it.** A tester of the fix of [L61](L61-abandoned-images-outcount-latest.md), which caused it.

**How it showed.** Both sites restart with the link cut, and five of west's eight nodes die. `list` at east took 4.1 seconds, and `recover` of 100 tiny sources 25 in place of 1.

**Cause.** West's other nodes still say that they serve, so the client waited out an election for each page. Nothing remembered the failure.

**Fix.** The wait is short if fewer than four of the twin's nodes serve, or for 30 seconds after a whole wait in vain (`remote/parted.go`). Any answer ends those seconds.
The same steps now take 0.3 and 2.3 seconds. A twin whose answer would replace this site's gets the whole wait, as before.

**Test.** `TestR16_ATwinWithoutAQuorumHoldsUpOneListingAtMost`, which fails without the fix.

**Cost.** A twin that seems leaderless and is not, and needs more than a quarter of a second, is compared only by its counts.
If four or more of its nodes serve without a quorum, a command still waits 4 seconds at first, and again after each 30. No format or call changes.

**What was rejected.** Not asking at all. A twin that had just elected a leader would then have checked nothing for 30 seconds.
