package config

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// Other text around a config makes it a document, once there is this much.
	maxPastedBytes = 64 << 10
	// headBytes is how far into a file its first sign of a secret is looked for.
	headBytes = maxPastedBytes

	// DataTagName is a file in each node's data folder. It starts with DataTag.
	DataTagName = "LOCKVAULT.TAG"
	// DataTagLine is the format of DataTag, and takes the cluster's ID.
	DataTagLine = "Lockvault data folder, version 1, of cluster %x\n"

	// Key shards are in slots of this size, each with a CRC-32C at its end, and the file grows by many at a time.
	slotBytes, slotFileStep = 64, 32 << 10
	maxSlotVersion          = 7
)

// DataTag returns what marks a folder as the data of one of a cluster's nodes.
func DataTag(m *site.Map) []byte {
	return fmt.Appendf(nil, DataTagLine, m.ClusterId)
}

// SecretFiles recognizes what must stay out of a client's own cluster. Whoever could restore a
// config, a token or the secrets would gain their powers, and key shards would outlive their erasure.
type SecretFiles struct{ Of *Client }

// TagName returns DataTagName.
func (SecretFiles) TagName() string { return DataTagName }

// IsTag reports whether a file is this cluster's DataTag.
func (s SecretFiles) IsTag(content io.Reader) bool {
	want := DataTag(s.Of.Map)
	got, _ := io.ReadAll(io.LimitReader(content, int64(len(want)))) // what is not read does not match
	return bytes.Equal(got, want)
}

// The signs of a config or a token, also in UTF-16 of either order. Each starts with a letter that is rare in text.
var signs = func() (all [][]byte) {
	for _, sign := range []string{`kvault"`, `_secret"`, tokenPrefix[1:]} {
		all = append(all, []byte(sign), []byte(strings.Join(strings.Split(sign, ""), "\x00")))
	}
	return all
}()

// MayBe judges a file by its first bytes, and says no to nearly all.
func (SecretFiles) MayBe(start []byte, size int64) bool {
	if size%slotFileStep == 0 && startsWithSlot(start) {
		return true
	}
	head := start[:min(len(start), headBytes)]
	return size <= maxFileBytes && slices.ContainsFunc(signs, func(sign []byte) bool { return bytes.Contains(head, sign) })
}

// Is reports whether a file is a config of this cluster, its secrets, or mostly its tokens; or holds key shards,
// which do not say whose they are.
func (s SecretFiles) Is(content io.Reader) bool {
	raw, _ := io.ReadAll(io.LimitReader(content, maxFileBytes)) // its reader will meet the error too
	if startsWithSlot(raw) {
		return true
	}
	text, _ := ReadText(bytes.NewReader(raw))
	return (len(text) <= maxPastedBytes || mayBeConfig(text)) && s.hasSecret(text) || s.tokenBytes(text) > len(text)/2
}

// mayBeConfig tells a large cluster's config, even one that an edit has broken, from a JSON document that holds one.
func mayBeConfig(text string) bool {
	var top struct {
		Kind any `json:"lockvault"`
	}
	return strings.HasPrefix(strings.TrimSpace(text), "{") && (json.NewDecoder(strings.NewReader(text)).Decode(&top) != nil || top.Kind != nil)
}

// hasSecret looks for the dedup secret, which each config has, and for the master secret that yields it.
func (s SecretFiles) hasSecret(text string) bool {
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return !strings.ContainsRune("0123456789abcdef", r) }) {
		var found Secret
		if len(word) == keyring.TextBytes && found.UnmarshalText([]byte(word)) == nil &&
			(found == s.Of.DedupSecret || found.Keys().Dedup == s.Of.DedupSecret) {
			return true
		}
	}
	return false
}

// tokenBytes counts the bytes of this cluster's tokens, which a mail program may have wrapped.
func (s SecretFiles) tokenBytes(text string) (count int) {
	root, _ := s.Of.Trust.DER()
	for _, after := range strings.Split(text, tokenPrefix)[1:] {
		encoded := after[:len(after)-len(strings.TrimLeft(after, tokenLetters+"\r\n"))]
		if decoded, _ := base64.RawURLEncoding.DecodeString(encoded); bytes.Contains(decoded, base64.StdEncoding.AppendEncode(nil, root)) {
			count += len(encoded)
		}
	}
	return count
}

const tokenLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"

// startsWithSlot reports whether the first bytes that are not a free slot are a whole one.
func startsWithSlot(raw []byte) bool {
	var free [slotBytes]byte
	for slot := range slices.Chunk(raw[:len(raw)-len(raw)%slotBytes], slotBytes) {
		if !bytes.Equal(slot, free[:]) {
			// A checksum alone would pass any format with such records.
			return slot[0] != 0 && slot[0] <= maxSlotVersion && slot[1] < vault.KeyShards &&
				crc32.Checksum(slot[:slotBytes-4], crc32.MakeTable(crc32.Castagnoli)) == binary.BigEndian.Uint32(slot[slotBytes-4:])
		}
	}
	return false
}
