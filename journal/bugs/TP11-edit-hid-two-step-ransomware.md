# TP11: An edit of a job hid ransomware that worked in two steps

Fixed in 0.9.0.

**Found by** a tester who attacked EX9's fix (a model).

**How it showed.** A job lost an exclude between the addition and the deletion. There was no doubt, and the last good backup expired.

**Cause.** A line's first backup is judged by its donors, and only a line's own earlier backups were searched for an addition.

**Fix.** The donor's line is searched, if it has the same paths and the new line leaves out no more. An edit that adds an exclude just then still hides the attack, since the loss may be that exclude's. The policy then keeps the last backup without it.

**Test.** `TestTP11_AnEditOfTheJobHidesNoDeletionAfterAnAddition`.
