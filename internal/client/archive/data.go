package archive

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/formats/chunk"
)

// The chunks go into the data files in the order of their refs. So each of the cluster's packs is read once, however many
// backups share it, a reader finds a chunk by two binary searches, and a second try plans the very same files.

const (
	// A row of a data file's table is a chunk's ref, its sealed length, and the SHA-256 of its sealed bytes.
	rowBytes = vault.RefSize + 4 + sha256.Size

	// The first files hold firstFileBytes of plain bytes, so that even a small archive is written side by side.
	// That doubles after each filesPerSize, up to maxFileBytes.
	firstFileBytes, maxFileBytes, filesPerSize = 64 << 20, 1 << 30, 8
	// maxLanes is how many files are written at once. Each is encrypted by one core.
	maxLanes = 6
	// A batch is fetched and verified together. All lanes together keep batchesAhead of them under way.
	batchBytes, batchChunks, batchesAhead = 4 << 20, 4096, 24
	// readsAtOnce bounds the backups whose chunks one batch fetches side by side, and keptReaders those that are remembered.
	readsAtOnce, keptReaders = 16, 1024
)

func (w *Writer) fileBytes(n int) int {
	return min(w.firstFileBytes<<min(n/filesPerSize, 4), maxFileBytes)
}

// copier writes the data files.
type copier struct {
	*Writer
	name    naming
	readers *lru.Cache[vault.BackupID, *fetch.Reader]
	ahead   int // for each lane

	mu    sync.Mutex // guards the rest, and Progress
	files []*DataFile
}

func (w *Writer) writeData(ctx context.Context, wanted *sorter, name naming) ([]*DataFile, error) {
	readers, err := lru.New[vault.BackupID, *fetch.Reader](keptReaders)
	if err != nil {
		return nil, err
	}
	laneCount := min(runtime.GOMAXPROCS(0)+1, maxLanes)
	c := &copier{Writer: w, name: name, readers: readers, ahead: batchesAhead / laneCount}
	lanes, ctx := errgroup.WithContext(ctx)
	lanes.SetLimit(laneCount)
	var plan []want
	size, files := 0, 0
	start := func() {
		wants, n := plan, files
		plan, size, files = nil, 0, files+1
		lanes.Go(func() error { return c.writeFile(ctx, n, wants) })
	}
	for next, unread := range wanted.all() {
		if err = unread; files == maxDataFiles {
			err = vault.Errorf(vault.Failed, "an archive can have %d data files: choose fewer sources", maxDataFiles)
		}
		if err != nil || ctx.Err() != nil {
			break
		}
		if plan, size = append(plan, next), size+next.size(); size >= w.fileBytes(files) || len(plan) == maxFileChunks {
			start()
		}
	}
	if len(plan) > 0 && err == nil {
		start()
	}
	stopped := context.Cause(ctx)
	if failed := lanes.Wait(); failed != nil {
		return nil, failed
	} else if err == nil {
		err = stopped
	}
	return c.files, err
}

// writeFile writes one data file, unless an earlier try has.
func (c *copier) writeFile(ctx context.Context, n int, wants []want) error {
	plan, plainBytes := sha256.New(), 0
	for i := range wants {
		plan.Write(wants[i].ref())
		plainBytes += wants[i].size()
	}
	progress := &Progress{Plan: plan.Sum(nil)}
	if progress.File = c.resumed(n, progress.Plan); progress.File != nil {
		c.count(plainBytes)
	} else if err := c.fill(ctx, n, wants, progress); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.files) <= n {
		c.files = append(c.files, nil)
	}
	c.files[n] = progress.File
	return nil
}

func (c *copier) count(plainBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.copied += uint64(plainBytes); c.Progress != nil {
		c.Progress(c.copied)
	}
}

func (name naming) ofProgress(n int) string { return name(n) + ".done" }

func (c *copier) tag(n int, p *Progress) []byte {
	mac := hmac.New(sha256.New, c.Secret)
	fmt.Fprintf(mac, "Lockvault archive progress\n%x\n%d\n%x\n%x\n%x\n%d\n%x\n%d", c.id, n, p.Plan,
		p.File.GetFirst(), p.File.GetLast(), p.File.GetChunks(), p.File.GetDigest(), p.File.GetSize())
	return mac.Sum(nil)
}

// resumed returns what an earlier try has noted of a file with the same chunks, or nil.
func (c *copier) resumed(n int, plan []byte) *DataFile {
	noted := new(Progress)
	raw, err := os.ReadFile(c.aside(c.name.ofProgress(n)))
	if err != nil || noted.UnmarshalVT(raw) != nil || !hmac.Equal(noted.Tag, c.tag(n, noted)) || !bytes.Equal(noted.Plan, plan) {
		return nil
	}
	if info, err := os.Stat(filepath.Join(c.dir, c.name(n))); err != nil || uint64(info.Size()) != noted.File.Size {
		return nil
	}
	return noted.File
}

func (c *copier) fill(ctx context.Context, n int, wants []want, progress *Progress) error {
	if err := os.RemoveAll(c.aside(c.name.ofProgress(n))); err != nil { // it is of other chunks
		return err
	}
	table := make([]byte, len(wants)*rowBytes)
	size, err := c.recipient.sealFile(c.aside(c.name(n)), filepath.Join(c.dir, c.name(n)), func(out io.Writer) error {
		if err := c.copyChunks(ctx, out, wants, table); err != nil {
			return err
		}
		_, err := out.Write(table)
		return err
	})
	if err != nil {
		return err
	}
	digest := sha256.Sum256(table)
	progress.File = &DataFile{
		First: bytes.Clone(wants[0].ref()), Last: bytes.Clone(wants[len(wants)-1].ref()), Chunks: uint32(len(wants)), Digest: digest[:], Size: uint64(size),
	}
	progress.Tag = c.tag(n, progress)
	raw, err := progress.MarshalVT()
	if err != nil {
		return err
	}
	// If a power cut takes the note, the file is only written again.
	return os.WriteFile(c.aside(c.name.ofProgress(n)), raw, 0o600)
}

// batch is some of a file's chunks, on their way from the cluster.
type batch struct {
	wants      []want
	rows       []byte
	plainBytes int

	done   chan struct{}
	buffer *buf.Buffer
	sealed []byte // in that
	err    error
}

// copyChunks writes the chunks in order, and fills in their table.
func (c *copier) copyChunks(ctx context.Context, out io.Writer, wants []want, table []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	var fetching sync.WaitGroup
	defer fetching.Wait()
	defer cancel()
	var queue []*batch
	for len(wants) > 0 || len(queue) > 0 {
		for len(wants) > 0 && len(queue) < c.ahead {
			b, count := &batch{done: make(chan struct{})}, 0
			for ; count < min(len(wants), batchChunks) && b.plainBytes < batchBytes; count++ {
				b.plainBytes += wants[count].size()
			}
			b.wants, wants, b.rows, table = wants[:count], wants[count:], table[:count*rowBytes], table[count*rowBytes:]
			queue = append(queue, b)
			fetching.Go(func() {
				defer close(b.done)
				b.err = c.fetch(ctx, b)
			})
		}
		b := queue[0]
		if <-b.done; b.err != nil {
			return b.err
		}
		if _, err := out.Write(b.sealed); err != nil {
			return err
		}
		b.buffer.Release()
		c.count(b.plainBytes)
		queue = queue[1:]
	}
	return nil
}

// fetch verifies each chunk as a restore would, and keeps it as the cluster stores it.
func (c *copier) fetch(ctx context.Context, b *batch) error {
	fetched, err := c.get(ctx, b.wants)
	if err != nil {
		return err
	}
	b.buffer = buf.Take(b.plainBytes + len(b.wants)*chunk.Overhead)
	scratch := buf.Take(batchBytes / 8)
	defer scratch.Release()
	sealed, plain, rows := b.buffer.Bytes[:0], scratch.Bytes, b.rows[:0]
	for i := range b.wants {
		w, start := &b.wants[i], len(sealed)
		if sealed, plain, err = fetched[w.backup()].AppendSealed(ctx, sealed, plain, w.pointer()); err != nil {
			return fmt.Errorf("read backup %s: %w", w.backup(), fetch.Verdict(err))
		}
		digest := sha256.Sum256(sealed[start:])
		rows = append(binary.BigEndian.AppendUint32(append(rows, w.ref()...), uint32(len(sealed)-start)), digest[:]...)
	}
	b.sealed = sealed
	for _, chunks := range fetched {
		chunks.Release()
	}
	return nil
}

// get fetches some chunks, each through its backup.
func (c *copier) get(ctx context.Context, wants []want) (map[vault.BackupID]*fetch.Batch, error) {
	byBackup := map[vault.BackupID][]fetch.Want{}
	for i := range wants {
		w, p := &wants[i], wants[i].pointer()
		byBackup[w.backup()] = append(byBackup[w.backup()], fetch.Want{Ref: p.Ref, Size: p.Size})
	}
	var mu sync.Mutex
	fetched := make(map[vault.BackupID]*fetch.Batch, len(byBackup))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for id, its := range byBackup {
		reads.Go(func() error {
			reader, known := c.readers.Get(id)
			if !known {
				reader = c.Chunks(id)
				c.readers.Add(id, reader)
			}
			chunks, err := reader.Get(ctx, its)
			if err != nil {
				return fmt.Errorf("read backup %s: %w", id, err)
			}
			mu.Lock()
			defer mu.Unlock()
			fetched[id] = chunks
			return nil
		})
	}
	return fetched, reads.Wait()
}
