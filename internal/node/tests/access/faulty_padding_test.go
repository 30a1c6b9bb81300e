package access_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// design.md, R1: without it "One faulty client could spoil a chunk that thousands of backups share."
// With skippable frames of zstd, 200 bytes could be stored as 4 MB, and all who share them be charged that.
func TestR1_APaddedChunkDoesNotUseUpAnotherSourcesQuota(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		require.NoError(o, o.SetQuota(o.Ctx, client.Quota{Sources: "db", Bytes: 1 << 20}))
		common := nodetest.NoiseBytes(1, 200) // as of a file that every machine has

		h, done := o.ByHand(nodetest.MachineNamed("laptop"))
		defer done()
		h.Begin()
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithSingleSegment(true))
		require.NoError(o, err)
		const padding = 4_000_000
		body := binary.LittleEndian.AppendUint32(append(encoder.EncodeAll(common, nil), 0x50, 0x2a, 0x4d, 0x18), padding)
		body = append(body, make([]byte, padding)...)
		key := h.Codec.Key(common)
		block, err := aes.NewCipher(key[:])
		require.NoError(o, err)
		aead, err := cipher.NewGCM(block)
		require.NoError(o, err)
		header := append([]byte{0x11}, make([]byte, aead.NonceSize())...)
		sealed := aead.Seal(bytes.Clone(header), header[1:], body, header[:1])
		_, err = api.Put.Call(o.Ctx, h.Route, &api.PutRequest{Upload: h.Begun.Upload, Keys: key[:], Lengths: []uint32{uint32(len(sealed))}, Sealed: sealed})
		o.Log("the padded chunk's put:", err)

		_, err = o.As(nodetest.MachineNamed("db")).Backup(o.Ctx, client.Stream("data", bytes.NewReader(common)), client.BackupOptions{Source: "db"})
		require.NoError(o, err, "a backup of 200 bytes under a quota of 1 MiB")
	})
}
