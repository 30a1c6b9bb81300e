package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A hold is one placing, and not a name. No site takes a name that it knows to be in use, but two sites that are apart may each
// take the same one, and both holds then stand. A release lists the holds that it has seen, and ends no others (R26).
//
// For example, a release of "court" is under way when the link fails, and an officer places "court" again at one site.
// The link returns and the release is completed. It ends the first hold, and the second stays.

// holdDigest tells a hold from any other, even a later one of the same name.
func holdDigest(hold *api.Hold) uint64 {
	identity := &api.Hold{Name: hold.Name, PlacedBy: hold.PlacedBy, Placed: hold.Placed, Sources: hold.Sources}
	digest := sha256.Sum256(encode(identity))
	return binary.BigEndian.Uint64(digest[:])
}

// StandsAmong reports whether some holds have this one, or one to which it gives way.
func StandsAmong(hold *api.Hold, holds []*api.Hold) bool {
	return slices.ContainsFunc(Namesakes(holds, hold), func(other *api.Hold) bool {
		return !hold.Distinct || holdDigest(other) == holdDigest(hold)
	})
}

// AnyUnseen reports whether some holds include one that is not among those seen.
func AnyUnseen(holds, seen []*api.Hold) bool {
	return slices.ContainsFunc(holds, func(hold *api.Hold) bool { return !StandsAmong(hold, seen) })
}

// Namesakes returns those of some holds that have the name and the sources of another.
func Namesakes(holds []*api.Hold, of *api.Hold) []*api.Hold {
	return slices.DeleteFunc(slices.Clone(holds), func(hold *api.Hold) bool {
		return hold.Name != of.GetName() || hold.Sources != of.GetSources()
	})
}

// hasHad reports whether this very hold stands in the record, or has been released from it.
func (b *Backup) hasHad(hold *api.Hold) bool {
	digest := holdDigest(hold)
	return slices.Contains(b.Released, digest) ||
		slices.ContainsFunc(b.Holds, func(other *api.Hold) bool { return holdDigest(other) == digest })
}

// checkHold judges the placing of a hold. One that no request asks for is a lone one, which has been acknowledged already.
func checkHold(b *Backup, in *Intent) *Refusal {
	if !in.Hold.Distinct || len(in.Request) > 0 {
		return checkNewHold(b.ID(), b.Holds, in.Hold)
	}
	if b.hasHad(in.Hold) {
		return Refused(vault.Failed, "backup %s has already had that hold", b.ID())
	}
	return nil
}

// checkNewHold judges a client's hold on a backup, lone or not, by those that stand.
func checkNewHold(id vault.BackupID, standing []*api.Hold, hold *api.Hold) *Refusal {
	// Archives and people each have their own places.
	standing = slices.DeleteFunc(slices.Clone(standing), func(other *api.Hold) bool { return isForArchive(other) != isForArchive(hold) })
	switch {
	case len(Namesakes(standing, hold)) > 0:
		return Refused(vault.Failed, "backup %s already has a hold named %q", id, hold.Name)
	case isForArchive(hold) && len(standing) >= MaxArchives:
		return Refused(vault.Failed, "backup %s is already in %d archives, which is the limit: retire one", id, MaxArchives)
	case !isForArchive(hold) && len(standing) >= MaxHolds:
		return Refused(vault.Failed, "backup %s already has %d holds, which is the limit", id, MaxHolds)
	}
	return nil
}

// CheckNewSourceHold judges a client's hold on sources, lone or not, by those that stand.
func CheckNewSourceHold(standing []*api.Hold, hold *api.Hold) error {
	switch {
	case len(Namesakes(standing, hold)) > 0:
		return vault.Errorf(vault.Failed, "source %q already has a hold named %q", hold.Sources, hold.Name)
	case len(standing) >= MaxSourceHolds:
		return vault.Errorf(vault.Failed, "there are already %d holds on sources, which is the limit: use patterns", MaxSourceHolds)
	}
	return nil
}

// releases reports whether the intent, which may be nil, ends a hold.
func (in *Intent) releases(hold *api.Hold) bool {
	if in.GetAction() != Action_RELEASE || !in.namesHold(hold) {
		return false
	}
	return len(in.Ends) == 0 || slices.Contains(in.Ends, holdDigest(hold))
}

// ReleasedBy returns the holds on a backup that an intent ends. A parked backup has only lone ones.
func ReleasedBy(r rsm.Reader, b *Backup, in *Intent) []*api.Hold {
	holds := slices.Clone(b.Holds)
	if b.Parking != nil {
		holds = GetHolds(r).lone[b.ID()]
	}
	return slices.DeleteFunc(holds, func(hold *api.Hold) bool { return !in.releases(hold) })
}

func seenKey(id vault.BackupID, request []byte) key {
	return append(append(loneHoldTable.key(), seenByRelease).id(id), request...)
}

// HoldsSeen returns the digests of the holds that a release is to end, and whether an earlier try of it has logged that list.
func HoldsSeen(r rsm.Reader, b *Backup, in *Intent) (digests []uint64, logged bool) {
	if first := decode[Intent](r.Get(seenKey(b.ID(), in.Request))); first != nil {
		return first.Ends, true
	}
	for _, hold := range ReleasedBy(r, b, in) {
		digests = append(digests, holdDigest(hold))
	}
	return digests, false
}

// keepFirstSeen holds a release to the list of its first intent. That may be cancelled, and any node may then try again.
func (m *machine) keepFirstSeen(b *Backup, in *Intent) {
	if len(in.Ends) == 0 {
		return
	}
	if first, logged := HoldsSeen(m, b, in); logged {
		in.Ends = first
		return
	}
	m.Set(seenKey(b.ID(), in.Request), encode(&Intent{Ends: in.Ends}))
}
