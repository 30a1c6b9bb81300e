package sweep

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
)

const (
	// A record is a head that no other has, and then a motif, repeated until the cluster cuts. So it is one chunk, and compresses to little.
	headBytes  = 16
	motifBytes = 16
	// The cutter looks at fewer than cutBytes before a cut.
	cutBytes = 6 * motifBytes
	// The last stream of every doomedOneIn is erased.
	doomedOneIn = 10
	// A piece is that many records of a stream, in a file of its own.
	pieceChunks = 4

	maxStreams = 1_000_000
	streamName = "records"
)

// Store describes the streams that lie in a cluster before it is swept. Any machine can work out all their bytes.
type Store struct {
	streams, streamChunks int
	tail                  []byte // of every record
}

// NewStore divides chunks into streams. It may be empty.
func NewStore(config *client.Config, chunks, streamChunks int) (*Store, error) {
	if streamChunks < pieceChunks || chunks < 0 || chunks%(doomedOneIn*streamChunks) != 0 || chunks/streamChunks > maxStreams {
		return nil, vault.Errorf(vault.Invalid, "a store is a multiple of %d streams, up to %d, of %d chunks or more each", doomedOneIn, maxStreams, pieceChunks)
	}
	cutter, err := chunk.NewCodec(config.DedupSecret).NewCutter(int(config.Map.GetSettings().GetChunkSize()))
	if err != nil {
		return nil, err
	}
	return &Store{streams: chunks / streamChunks, streamChunks: streamChunks, tail: tailFor(cutter)}, nil
}

// tailFor tries motifs until the cutter ends a record just where it should. That depends on the cluster's secret.
func tailFor(cutter *chunk.Cutter) []byte {
	record, motif := make([]byte, headBytes+cutter.Min()), make([]byte, motifBytes)
	for random := rand.NewChaCha8([32]byte{}); cutter.Next(record) != len(record); {
		_, _ = random.Read(motif) // never fails
		copy(record[len(record)-cutBytes:], bytes.Repeat(motif, cutBytes/motifBytes))
	}
	return bytes.Repeat(motif, cutter.Min()/motifBytes)
}

func isDoomed(stream int) bool { return stream%doomedOneIn == doomedOneIn-1 }

func (s *Store) doomedChunks() uint64 { return uint64(s.streams / doomedOneIn * s.streamChunks) }

func (s *Store) sourcePrefix() string { return fmt.Sprintf("sweep-store-%d-", s.streamChunks) }

func (s *Store) appendRecord(to []byte, stream, number int) []byte {
	to = binary.BigEndian.AppendUint32(to, uint32(s.streamChunks))
	to = binary.BigEndian.AppendUint32(to, uint32(stream))
	return append(binary.BigEndian.AppendUint64(to, uint64(number)), s.tail...)
}

// piece draws some neighbouring records from a stream that is doomed, or from one that is not.
func (s *Store) piece(random *rand.Rand, doomed bool) (records []byte) {
	if s.streams == 0 {
		return nil
	}
	stream := doomedOneIn * random.IntN(s.streams/doomedOneIn)
	if doomed {
		stream += doomedOneIn - 1
	}
	first := random.IntN(s.streamChunks - pieceChunks + 1)
	for number := range pieceChunks {
		records = s.appendRecord(records, stream, first+number)
	}
	return records
}

// records reads one stream.
type records struct {
	store        *Store
	stream, next int
	record, left []byte
}

func (r *records) Read(into []byte) (n int, _ error) {
	for n < len(into) {
		if len(r.left) == 0 {
			if r.next == r.store.streamChunks {
				return n, io.EOF
			}
			r.record = r.store.appendRecord(r.record[:0], r.stream, r.next)
			r.left, r.next = r.record, r.next+1
		}
		copied := copy(into[n:], r.left)
		r.left, n = r.left[copied:], n+copied
	}
	return n, nil
}

var errDiffers = errors.New("it differs from what was backed up")

// comparer is a writer that fails unless it gets the bytes of want.
type comparer struct {
	want   io.Reader
	buffer []byte
}

func (c *comparer) Write(got []byte) (int, error) {
	if len(got) > len(c.buffer) {
		c.buffer = make([]byte, len(got))
	}
	if n, _ := io.ReadFull(c.want, c.buffer[:len(got)]); !bytes.Equal(c.buffer[:n], got) {
		return 0, errDiffers
	}
	return len(got), nil
}

// finish fails if some bytes never came.
func (c *comparer) finish() error {
	if n, _ := c.want.Read(make([]byte, 1)); n > 0 {
		return errDiffers
	}
	return nil
}
