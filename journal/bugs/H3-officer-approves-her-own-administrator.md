# H3: An officer approved the requests of an administrator whom she had made

Fixed.

**Found by** a tester of the operator's tools (a model), with two scripts.

**How it showed.** Alice made an administrator, either under 0.5.0 or with a second role that Bob approved. She then approved its request for a further officer, and so alone released Bob's hold and erased the backup.

**Cause.** An empty list of makers meant four things: made from the secrets file, made under 0.5.0, approved by an officer, and forgotten with old disks. All passed for "she did not make it".

**Fix.** An administrator's record now lists its makers whether or not it needed approval. Where a list is missing or stops short, the audit trail's entry for that serial names the issuer (`enrol/makers.go`).
A credential from the secrets file has no maker. One that is in neither place is unknown, and no officer can approve its requests.
Reading the code showed one more way: the client chooses the serial, so it could ask for a certificate under another administrator's record. That is refused now.

**The option that was dropped.** Treating every record of 0.5.0 as unknown would have made each such cluster replace its administrators from the secrets file. The trail has had the answer since the first release.

**A mistake on the way.** The trail also names a development cluster's own credential as a maker, which then could not approve. The simulator found that in 5 of 160 seeds. That credential needs no second person, so it is exempt.

**Cost.** Granting a request reads the registry, and for a record without a list it reads cell 0's trail up to that entry. No format changes.

**What is left.** Each name with the compliance role counts as a person, whoever made it. The manual has an auditor check those that were made without approval.

**Tests.** Those named `TestH3_`, and `TestR29_OnePersonNeverPassesForTwo`.

**What the first fix missed.** A tester of the fix (a model) hid a maker by using one name twice in a chain. The search now goes by serials.
