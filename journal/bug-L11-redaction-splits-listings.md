# L11: A cut in mid-redaction split the listings, and a committed copy could vanish

Partly fixed. A copy is `committed` only once both sites list it. An `unconfirmed` one still goes if the twin that listed it loses its disks.

**How it showed.** The link failed after the twin had accepted a redaction. It listed the copy as committed, which the home did not list at all, for as long as the cut lasted.
If the twin then lost its disks, the copy vanished, and the original was back after an exit 4.

**Cause.** The twin took its own decision for final, though the home had not heard it.

**Fix.** The twin keeps the copy and the removal in doubt until the home has settled them, as for a commit (L12). Meanwhile it lists the copy as `unconfirmed`,
and a restore of the original exits 5 there. The same goes for an erasure and an expiry.

**Test.** `TestR6_ARedactedCopyIsCommittedOnlyOnceBothSitesListIt` in `node`. `TestKnownBug_L11_TheTwinThatListedAnUnconfirmedCopyLosesItsDisks` shows what is open.

**What is open.** A twin that has lost its log has also lost the copy's upload and key shards, so it cancels the redaction, which is made again under another ID or not at all.
Sending the same intent again would be unsafe as things are: the twin would destroy the original's key before it had fetched the copy's, and the loss of the home just then
would lose a confirmed backup. It needs the twin to store the key of an upload that it has not filed, ahead of its decision. That has not been tried.

**Cost.** A restore at the twin of a backup that is being erased waits for up to a second before it exits 4.
