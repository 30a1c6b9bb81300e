package recovery

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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
	records map[string]Record            // as they were at the start
	learnt  map[string]Record            // from the others
	others  map[string]map[string]Record // likewise, by path
	err     error
}

// Key names a source's restore by all that decides its result, so a plan may be mended between tries.
func (s *Step) Key(source string) string {
	at := cmp.Or(s.at, s.At.UTC().String())
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", []any{source, s.Destination(source), at, s.Paths, fmt.Sprint(s.Delete, s.NumericOwners)})))
}

// PlaceKey names a source at its destination, whatever else the plan says of it.
func (s *Step) PlaceKey(source string) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "place %q %q", source, s.Destination(source))))
}

// PathsKey is PlaceKey with the chosen paths, in any order.
func (s *Step) PathsKey(source string) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %q", s.PlaceKey(source), slices.Sorted(slices.Values(s.Paths)))))
}

// OpenJournal reads the journal at path, or starts one. With no path it remembers nothing.
func OpenJournal(path string) *Journal {
	j := &Journal{records: map[string]Record{}}
	if path == "" {
		return j
	}
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if isStale(path) {
		flags |= os.O_TRUNC
	}
	if j.err = os.MkdirAll(filepath.Dir(path), 0o700); j.err == nil {
		j.file, j.err = os.OpenFile(path, flags, 0o600)
	}
	if j.err != nil {
		return j
	}
	if j.records, j.err = readJournal(path); j.err == nil {
		j.err = os.Chtimes(path, time.Time{}, time.Now()) // a try with no news counts too
	}
	return j
}

func isStale(path string) bool {
	info, err := os.Stat(path)
	return err == nil && time.Since(info.ModTime()) > journalLife
}

func readJournal(path string) (map[string]Record, error) {
	records := map[string]Record{}
	raw, err := os.ReadFile(path)
	for line := range strings.Lines(string(raw)) {
		// A line that a crash has cut short lacks its last word.
		if words := strings.Fields(line); len(words) == 4 && words[0] == journalVersion {
			if id, err := vault.ParseBackupID(words[3]); err == nil {
				records[words[1]] = Record{id, Stage(words[2])}
			}
		}
	}
	return records, err
}

// Share links it with the journals of other recoveries that are unfinished, such as other parts of the plan.
// They hear of each of their sources that comes back. If it is to learn, it also takes over those that they know to be back.
func (j *Journal) Share(paths []string, learn bool) {
	j.others, j.learnt = map[string]map[string]Record{}, map[string]Record{}
	for _, path := range paths {
		if j.file != nil && path == j.file.Name() || isStale(path) {
			continue
		}
		records, err := readJournal(path)
		if !errors.Is(err, fs.ErrNotExist) {
			j.others[path], j.err = records, cmp.Or(j.err, err)
		}
		for key, r := range records {
			if learn && r.Stage == Done {
				j.learnt[key] = r
			}
		}
	}
}

// Get returns what earlier tries noted, or else what another recovery has brought back.
func (j *Journal) Get(key string) (Record, bool) {
	if _, own := j.records[key]; own {
		return j.Own(key)
	}
	r, found := j.learnt[key]
	return r, found
}

// Own returns only what this recovery noted or was told. Another's choice of a backup may be days old, and does not bind it.
func (j *Journal) Own(key string) (Record, bool) {
	r, found := j.records[key]
	return r, found && r.Stage != Dropped
}

// Note writes a record. One that is Done is synced.
func (j *Journal) Note(key string, r Record) {
	if j.file == nil {
		return
	}
	j.keep(write(j.file, r, key))
}

// NoteDone says that a source is back, under its PlaceKey and other keys, here and in each shared journal that has the source.
func (j *Journal) NoteDone(backup vault.BackupID, place string, keys ...string) {
	r, keys := Record{backup, Done}, append(keys, place)
	if j.file != nil {
		j.keep(write(j.file, r, keys...))
	}
	for path, records := range j.others {
		if known, has := records[place]; !has || known == r {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err == nil {
			err = errors.Join(write(file, r, keys...), file.Close())
		}
		if !errors.Is(err, fs.ErrNotExist) { // it may have finished
			j.keep(err)
		}
	}
}

func write(file *os.File, r Record, keys ...string) error {
	var lines []byte
	for _, key := range keys {
		lines = fmt.Appendf(lines, "\n%s %s %s %s", journalVersion, key, r.Stage, r.Backup)
	}
	_, err := file.Write(lines)
	if err == nil && r.Stage == Done {
		err = file.Sync()
	}
	return err
}

func (j *Journal) keep(err error) {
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
