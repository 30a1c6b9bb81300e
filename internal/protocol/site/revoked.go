package site

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"slices"
	"strings"
)

// NameKey stands for a name among the serials of revocations, in as few bytes.
func NameKey(name string) string {
	sum := sha256.Sum256([]byte(name))
	return "n" + base64.RawStdEncoding.EncodeToString(sum[:12])
}

// RevocationOf returns that of a serial or a NameKey which a map of 0.5.0 holds, or nil.
func (c *Credentials) RevocationOf(key string) *Revocation {
	at, found := slices.BinarySearchFunc(c.GetRevoked(), key, func(r *Revocation, key string) int { return strings.Compare(r.Serial, key) })
	if !found {
		return nil
	}
	return c.Revoked[at]
}

// With returns a revocation that covers all that two do, for as long as either, and spares only what both do. Both may be nil.
func (r *Revocation) With(other *Revocation) *Revocation {
	if r == nil || other == nil {
		return cmp.Or(r, other)
	}
	both := &Revocation{Serial: r.Serial, Before: max(r.Before, other.Before)}
	both.StopsS3Keys = r.StopsS3Keys || other.StopsS3Keys
	if len(r.MadeAlone)+len(other.MadeAlone) > 0 {
		both.MadeAlone = map[uint32]int64{}
		maps.Copy(both.MadeAlone, r.MadeAlone)
		for at, date := range other.MadeAlone {
			both.MadeAlone[at] = min(date, cmp.Or(both.MadeAlone[at], date))
		}
	}
	if r.Until != 0 && other.Until != 0 {
		both.Until = max(r.Until, other.Until)
	}
	if r.Command != 0 && r.Command == other.Command { // each half has listed what its own site had
		both.Command, both.Spares = r.Command, slices.Concat(r.Spares, other.Spares)
		slices.SortFunc(both.Spares, bytes.Compare)
		both.Spares = slices.CompactFunc(both.Spares, bytes.Equal)
		return both
	}
	both.Spares = slices.DeleteFunc(slices.Clone(r.Spares), func(backup []byte) bool { return !other.SparesBackup(backup) })
	return both
}

// SparesBackup reports whether a backup is known to have been parked before the revocation.
func (r *Revocation) SparesBackup(id []byte) bool {
	_, found := slices.BinarySearchFunc(r.Spares, id, bytes.Compare)
	return found
}
