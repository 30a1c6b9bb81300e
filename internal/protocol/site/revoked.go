package site

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"
)

// NameKey stands for a name among the serials of revocations, in as few bytes.
func NameKey(name string) string {
	sum := sha256.Sum256([]byte(name))
	return "n" + base64.RawStdEncoding.EncodeToString(sum[:12])
}

// Find returns the place of a serial or a NameKey among the revocations, and whether it is there.
func (c *Credentials) Find(key string) (int, bool) {
	return slices.BinarySearchFunc(c.GetRevoked(), key, func(r *Revocation, key string) int { return strings.Compare(r.Serial, key) })
}

// RevocationOf returns that of a serial or a NameKey, or nil.
func (c *Credentials) RevocationOf(key string) *Revocation {
	if at, found := c.Find(key); found {
		return c.Revoked[at]
	}
	return nil
}

// LeastMade returns the lowest Identity.Made that the revocations of a name so far leave in force.
func (c *Credentials) LeastMade(name string) int64 {
	if named := c.RevocationOf(NameKey(name)); named != nil {
		return named.Before + 1
	}
	return 0
}
