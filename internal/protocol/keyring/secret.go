package keyring

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
)

// Secret is 256 random bits. As text it carries a checksum, because a wrong
// secret would otherwise go unnoticed until data could not be read.
type Secret [32]byte

const (
	checksumBytes = 4
	// TextBytes is the length of a secret as text.
	TextBytes = 2 * (len(Secret{}) + checksumBytes)
)

// NewSecret draws a secret.
func NewSecret() (s Secret) {
	rand.Read(s[:])
	return s
}

// Derive returns the sub-key for a purpose. Stored data depends on it, so it never changes.
func (s Secret) Derive(purpose string) [32]byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("lockvault " + purpose))
	return [32]byte(mac.Sum(nil))
}

// String keeps the secret out of logs.
func (Secret) String() string { return "(secret)" }

// MarshalText implements encoding.TextMarshaler.
func (s Secret) MarshalText() ([]byte, error) {
	sum := s.Derive("checksum")
	return hex.AppendEncode(hex.AppendEncode(nil, s[:]), sum[:checksumBytes]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Secret) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err == nil && len(raw) == len(s)+checksumBytes {
		*s = Secret(raw)
		if sum := s.Derive("checksum"); hmac.Equal(sum[:checksumBytes], raw[len(s):]) {
			return nil
		}
	}
	return errors.New("a secret fails its checksum")
}
