# L11: A cut in mid-redaction split the listings, and a committed copy could vanish

Partly fixed. A copy is `committed` only once both sites list it. An `unconfirmed` one goes only if the twin that listed it loses its disks and the home restarts too, which has no fix.

**Who found it.** The review of 0.4.0.

**How it showed.** The link failed after the twin had accepted a redaction. It listed the copy as committed, which the home did not list at all, for as long as the cut lasted.
If the twin then lost its disks, the copy vanished, and the original was back after an exit 4.

**Cause.** The twin took its own decision for final, though the home had not heard it.

**Fix.** The twin keeps the copy and the removal in doubt until the home has settled them, as for a commit (L12). Meanwhile it lists the copy as `unconfirmed`,
and a restore of the original exits 5 there. The same goes for an erasure and an expiry.

A twin that has lost its log has lost the copy's upload and key shards too. So once the twin has restarted, the home does not cancel an undecided redaction. It opens the upload there again,
has the twin fetch the packs, stores the key there, and only then asks for the decision, which destroys the original's key (`resendCopy`).

**Tests.** `TestR6_ARedactedCopyIsCommittedOnlyOnceBothSitesListIt` and `TestR6_ATwinHasAllOfACopyThatIsSentAgainBeforeItDecides` in `doubt` fail without it.

**What is open.** A home that has restarted cancels, as `TestKnownBug_L11` shows. Beside an empty twin it cannot tell two pasts apart. In one, the twin decided the redaction and listed the copy.
In the other, the twin never heard of it, the home ran on other disks and refused the client's repeat for good, and its own disks were then put back. Its disks and the twin's are the same in both.
To send the copy again would erase a backup after a final refusal, which is worse than to drop a listing that said `unconfirmed`.

**Cost.** A restore at the twin of a backup that is being erased waits for up to a second before it exits 4. A redaction's intent grows by 10 bytes.
