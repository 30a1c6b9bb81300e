# H9: In a cut an officer could name a hold `s3-legal-hold`, and an S3 key could then lift it

Fixed.

**Found by** a tester of parking and outages (a model).

**How it showed.** `hold --name s3-legal-hold` exits 2 with both sites up, and exited 9 in a cut. An S3 key then lifted that hold and erased the version.

**Cause.** The lone hold's checks were a second list, which lacked this one.

**Fix.** Both ways in call `checkOfficersHold`. It costs nothing. A hold that 0.6.0 took under that name can still be lifted over S3, so place another beside it.

**Test.** `TestH9_OneSiteRefusesTheNameThatS3KeysCanLift`.
