package backup

import (
	"io"
	"io/fs"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
)

// Nothing can stop a Read. One that goes on after its backup has failed would take the first bytes of a stream that
// the caller rewinds for another try. So a backup waits for it, and if it must give up, keeps that try from committing (R17).

const (
	// strayPatience is how long a failed backup waits for a Read.
	strayPatience = 5 * time.Second
	// maxStrays bounds those that are remembered.
	maxStrays = 1024
)

// strayRead is a Read that has outlived its backup.
type strayRead struct {
	reader       io.Reader
	source, name string
	told         bool // a stream of its source has failed for it
	*filling
}

// filling is a goroutine that reads a block of a stream. Its fields are its own until it is over.
type filling struct {
	length int // in all
	latest int // from the last Read
	err    error
	over   atomic.Bool
	done   chan struct{} // closed after that; only for its own backup
}

// strays belongs to the process, since the next try may use another Client.
var strays struct {
	sync.Mutex
	reads []*strayRead
}

// abandon ends a failed job's use of its stream, which is being read.
func (j *Job) abandon(reader io.Reader, f *filling) {
	if oneWay(reader) {
		return
	}
	select {
	case <-f.done:
	case <-time.After(strayPatience):
		strays.Lock()
		defer strays.Unlock()
		strays.reads = append(strays.reads[max(0, len(strays.reads)+1-maxStrays):], &strayRead{reader: reader, source: j.Source, name: j.StreamName, filling: f})
	}
}

// oneWay reports whether a reader is known to have no way back.
func oneWay(reader io.Reader) bool {
	switch r := reader.(type) {
	case *io.PipeReader, net.Conn, *source.Command:
		return true
	case interface{ Stat() (fs.FileInfo, error) }:
		info, err := r.Stat()
		return err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0
	}
	return false
}

// checkStrays comes before and after a stream. Another reader for the same source may wrap the same data.
// One under another name may as well be other data, so the Read is still held against a later try under its own.
func (j *Job) checkStrays(reader io.Reader) (err error) {
	strays.Lock()
	defer strays.Unlock()
	strays.reads = slices.DeleteFunc(strays.reads, func(s *strayRead) bool {
		same := reflect.ValueOf(reader).Comparable() && s.reader == reader
		renamed := !same && s.name != j.StreamName
		if !same && (s.source != j.Source || renamed && s.told || oneWay(reader)) {
			return false
		}
		over := s.over.Load()
		if over && s.latest > 0 || !over && same {
			s.told = s.told || over
			err = vault.Errorf(vault.Failed, "no backup was made: a Read of %s went on after an earlier backup had failed, "+
				"and may have taken some of its bytes: open or rewind the stream, and try again", s.name)
		}
		return over && (!renamed || s.latest == 0)
	})
	return err
}
