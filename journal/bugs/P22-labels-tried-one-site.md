# P22: A listing by label tried only one site

Fixed. Labels that one site cannot read are asked of the other.

**Who found it.** The tester who checked a record against every promise.

**How it showed.** With three nodes of one site down, `list --label` exited 5 in 3 of 10 runs, and `list --json` lacked labels. The other site was whole.

**Cause.** A key that could not be read was reported inside a reply that succeeded, so the client did not fail over.

**Fix.** After such a reply the client asks again, with a new field that makes the failure the call's. A key that is lost at both sites does not.

**Test.** `TestLabelsComeFromTheSiteThatCanReadTheKey`. It fails without the fix, and the tester's script passes with it.

**Cost.** While neither site can read a key, a page of `list --json` takes up to 5 s longer.
