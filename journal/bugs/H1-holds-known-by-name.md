# H1: An earlier release, or another officer's hold, ended a hold that was taken in a cut

Fixed. It needs format level 3.

**Found by** a tester of parking and outages (a model), with two scripts.

**How it showed.** In a cut, Alice held a backup at west and Bob placed a hold of the same name at east. Once the link was back only Bob's was left, and he released it and erased the backup alone.
In the other script the link failed during a release, and a new hold of that name exited 9. The link came back before the release gave up, and both holds were gone.

**Cause.** Everything knew a hold by its name. A lone hold ended as soon as any ordinary one had that name, a release ended whatever had the name when it was enacted, and the guard judged only the first.
Holds on sources and the merge of two histories had the same fault. One site also answered a second officer's hold as a repeat of the first's, who could then release it alone.

**Fix.** A hold is one placing, known by its digest (`catalog/placings.go`). Two of one name both stand. A release first waits until both sites' lone holds of its name are in the record, lists the digests that it sees,
and is judged against the owner of each. The home logs that list with the request's first intent, so a later try on any node ends no more.

**Options that were dropped.** A release could have ended only the caller's own hold, but exit 0 would then leave a hold of that name. Keeping the list in the driver's memory fails when the client tries another node.
Letting an officer's later hold replace her earlier one needs an order between two sites' placings, and there is none.

**Cost.** A release makes one more round trip between the sites, and leaves a small row. A listing can show one name twice.

**Tests.** `TestH1_TwoOfficersHoldsOfOneNameBothStand` and `TestH1_AReleaseThatOutlastsACutEndsNoLaterHold`.
