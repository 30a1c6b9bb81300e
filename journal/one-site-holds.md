# Holds and revocations at one site

## The problem

While a site was away, neither a court's hold nor the revocation of a stolen laptop could be made. Both only forbid things, so needing two sites bought no safety.

## Holds

Every removal needs both sites, and each judges it by its own log. So a hold that is in either log stops it. A **lone hold** is a row in the catalog of each cell that it bears on.

| State | Meaning |
| --- | --- |
| Uncopied | Only this cell has it. The marks cover it by the same stamp as [parked backups](parking.md#the-marks). |
| Copied | The twin has it too. |
| Ended | An ordinary hold has taken its place, or the backup is gone. The key stays, so that no late copy brings it back. |

For example, west holds backup X during a cut. When the link is mended, west's leader sends the row to east, X's home. East places the same hold by the usual intent and decision, and each site ends its
row as it enacts that. A hold on sources is put into the map in the same way. The map keeps the digests of those that it has taken over, so that a cell which slept through the release does not place it again.
Releases therefore did not change at all.

The twin refuses every command until holds and revocations have crossed. [N39](bugs/N39-change-before-the-hold-arrives.md) tells why the first design, in which each node noticed the cut by itself, was not enough.

**A removal that was under way** is the one thing that a lone hold cannot stop, since the twin may have decided it. The home knows by its open intent, and the twin by its doubt, so either can name it. If the twin had not decided,
the home asks for a cancellation, as the twin may not have the hold yet. If the twin took the hold before the intent reached it, it refuses.

| Promise | Why it holds |
| --- | --- |
| 1, 4 | No backup is made or removed. |
| 2. Locks hold | A lone hold only adds a reason to refuse. It ends only once the backup's record or the map has the hold. |
| 3. Erased means gone | An erasure that was acknowledged is in both logs, so the hold exits 4. One that was decided is completed, and the hold has said that it may be. |
| 5. Listings agree | They list the same backups. Only a row's holds differ until the link is back. |

| Option | Why not |
| --- | --- |
| Move all holds on sources to keyed records, which one site may add to | The better end state, but each cell's log needs its own copy all the same, and the revision that intents, readings and clients compare would become a vector. It does nothing for holds on backups. |
| Write the hold into the backup's record at one site | The two records' histories would part, which today means that disks went back. A twin cannot number a change either. |
| Leave lone holds as they are for good | Each release would need a second protocol. |

None of these was built. The first version left the map's list of digests out of the cell's copy, so a cell went on refusing erasures after the release. `TestR26_AReleasedHoldDoesNotReturnWithOldDisks` found it.

## Revocations

These are [keyed records](two-site-records.md) already, and one site may add to those. Each node keeps a copy beside its mark, so old disks lose none.

A revocation that is made alone notes its site and date. A parked backup is held for an officer if the *other* site revoked its credential before it was parked, or up to `max-skew` after.

A person's credential is only suspended. Otherwise a thief with one administrator's credential and one site could revoke everyone else, with no way back. A suspension is a record of another kind, which both sites together can remove.
It does not lapse by itself: a stolen credential must not start to work again because a link was mended.

## The pause in expiry stays

Expiry waits after a cut, so that requests which were refused can be repeated ([N7](bugs/README.md)). Holds no longer need that. A longer lock still does, since it needs both sites, and the backup could expire in the second after the link returns.

## The exact rules

[The manual](../docs/site-away.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Holds and revocations

It is in force at that site at once. The other site gets it when it is back, before it takes part in any client's change. Releases, locks and erasures still need both sites, and exit 5.

If the site that took it is destroyed before the other returns, repeat the command. Old or empty data folders do not lose it, since each node keeps a copy in its state folder.
If those folders are full, the command exits 6: make room, and repeat it.

### Holds that are taken apart

- A hold at one site is enough, even if both sites run. The audit trail has a `hold-alone` at once, and a `hold` when both sites have it.
- The other site may already have removed a backup that was being erased or was expiring. A hold on that backup exits 6, and a hold on its source names it. If it is listed once both sites are back, it is held.
- A repeat exits 9 again. A hold on sources is then placed anew, since the other site may have released the first.
- Holds that the sites take apart stay separate, even under one name. A `release` ends all of that name that stood when it began, and needs an [approval](../docs/approvals.md) for each that somebody else placed.
- A site that is alone keeps [the usual limits](../docs/locks.md), takes up to 4,096 holds a cell, and refuses the name `s3-legal-hold`. Once the sites meet, every hold stands, even beyond those limits.
- A cell that has started removes nothing until over half of its nodes have shown their copies of such holds. If it had lost some, the audit trail gets a `holds-restored`.

### Revoking at one site

A site that has not heard of a revocation goes on serving that credential. So `credential revoke` goes to both sites if it can reach them, unless you give `--site`.

One site only **suspends** a person's credential, or one that is not on record, so that one administrator cannot shut the others out for good. It is refused like a revoked one.
With both sites up, run `credential revoke` again, or `credential resume NAME`. If every administrator is suspended, issue a new credential [from the secrets](../docs/credentials.md).
