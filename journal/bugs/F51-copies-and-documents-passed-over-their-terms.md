# F51: Copies and presigned documents passed over what they were asked

Fixed.

**Found by** a tester of the S3 endpoint (a model), and by reading.

**How it showed.** A copy with the tag `lockvault=once` replaced the object. A copy with a wrong checksum got 200. So did an XML body at a presigned URL that did not fit its `x-amz-content-sha256`. A new endpoint in front of nodes of 0.6.0 gave 409 to the creation of a bucket that existed.

**Cause.** The fixes of G6, G7 and G10 covered only the calls that send an object's bytes. G4's fix left it to the nodes to take a repeated creation, which old ones refuse.

**Fix.** A copy obeys the tag if the request sends it, and refuses a checksum's value. A document's hash is checked. Below level 3 the endpoint looks whether the bucket is as it asked.

**What failed.** At first a copy obeyed the tag only with the directive `REPLACE`, as a tester of the fix (a model) showed.

**Cost.** A document with such a hash may have 4 MiB at most. A tag that a copy only inherits sets no condition, since rclone sets an object's time by copying it onto itself.

**Tests.** The steps F51, G6 and G10 of `TestEndpoints`. The 409 needs the program of 0.6.0, so only the tester's script shows it.
