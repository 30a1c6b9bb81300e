package recovery

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	journalVersion = "1"
	// journalLife is how long a recovery may rest. After that the plan is taken to be run for a new outage.
	journalLife = 3 * 24 * time.Hour
)

// Stage is how far one source has come.
type Stage string

// The stages.
const (
	Chosen  Stage = "chosen"
	Begun   Stage = "begun" // its destination was found fit
	Done    Stage = "done"
	Dropped Stage = "dropped" // its backup is gone, so the next try chooses again
)

// Record is what a journal knows of one source.
type Record struct {
	Backup vault.BackupID
	Stage  Stage
}

// Journal remembers which backups a recovery chose, and which are in place. It is safe for
// concurrent use. If it cannot be written, the recovery goes on, and Close says so.
type Journal struct {
	mu      sync.Mutex
	file    *os.File
	records map[string]Record
	err     error
}

// Key names a source's restore by all that decides its result, so a plan may be mended between tries.
func (s *Step) Key(source string) string {
	at := cmp.Or(s.at, s.At.UTC().String())
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", []any{source, s.Destination(source), at, s.Paths, fmt.Sprint(s.Delete, s.NumericOwners)})))
}

// OpenJournal reads the journal at path, or starts one. With no path it remembers nothing.
func OpenJournal(path string) *Journal {
	j := &Journal{records: map[string]Record{}}
	if path == "" {
		return j
	}
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > journalLife {
		flags |= os.O_TRUNC
	}
	if j.err = os.MkdirAll(filepath.Dir(path), 0o700); j.err == nil {
		j.file, j.err = os.OpenFile(path, flags, 0o600)
	}
	if j.err != nil {
		return j
	}
	raw, err := os.ReadFile(path)
	for line := range strings.Lines(string(raw)) {
		// A line that a crash has cut short lacks its last word.
		if words := strings.Fields(line); len(words) == 4 && words[0] == journalVersion {
			if id, err := vault.ParseBackupID(words[3]); err == nil {
				j.records[words[1]] = Record{id, Stage(words[2])}
			}
		}
	}
	j.err = err
	return j
}

// Get returns what earlier tries noted.
func (j *Journal) Get(key string) (Record, bool) {
	r, found := j.records[key]
	return r, found && r.Stage != Dropped
}

// Note writes a record. One that is Done is synced.
func (j *Journal) Note(key string, r Record) {
	if j.file == nil {
		return
	}
	_, err := fmt.Fprintf(j.file, "\n%s %s %s %s", journalVersion, key, r.Stage, r.Backup)
	if err == nil && r.Stage == Done {
		err = j.file.Sync()
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.err = cmp.Or(j.err, err)
}

// Close removes the journal of a recovery that is finished, and returns any failure to keep it.
func (j *Journal) Close(finished bool) error {
	if j.file == nil {
		return j.err
	}
	err := j.file.Close()
	if finished {
		return os.Remove(j.file.Name())
	}
	return errors.Join(j.err, err)
}
