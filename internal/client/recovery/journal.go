package recovery

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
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
	Partly  Stage = "partly"  // it is in place but for some paths, and its place is Redone
	Dropped Stage = "dropped" // its backup is gone, so the next try chooses again
	// Redone marks a place that was Done, or is back but for some paths, until a recovery has finished it.
	Redone Stage = "redone"
	wanted Stage = "wanted" // other recoveries are to tell this one when it is back; it replaces no other stage
)

// Record is what a journal knows of one source.
type Record struct {
	Backup vault.BackupID
	Stage  Stage
}

type records map[string]Record

// Journal remembers which backups a recovery chose, and which are in place. It is safe for
// concurrent use. If it cannot be written, the recovery goes on, and Close says so.
type Journal struct {
	mu      sync.Mutex
	file    *os.File
	read    int64   // how much of the file is in records
	records records // as they were at the start, or at the last Claim
	learnt  records // from the others, at the start
	folder  string  // of the others
	plan    string  // its file, if any
	cluster string  // the key that Bind has noted
	// siblings are the other journals of that cluster, as they were at the start.
	siblings []records
	choices  []sourceChoice // that AdoptChoice was asked for
	err      error
}

// Key names a source's restore by all that decides its result, so a plan may be mended between tries.
func (s *Step) Key(source string) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", []any{source, s.Destination(source), s.moment(), s.Paths, fmt.Sprint(s.Delete, s.NumericOwners)})))
}

// ChoiceKey names all that decides which of a source's backups is chosen.
func (s *Step) ChoiceKey(source string) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "choice %q %q", source, s.moment())))
}

func (s *Step) moment() string {
	at := cmp.Or(s.at, s.At.UTC().String())
	if part := s.Part(); part != "" {
		at += ", of " + part
	}
	if s.LastNormal {
		return at + ", before the alarms since " + cmp.Or(s.alarmsSince, s.AlarmsSince.UTC().String())
	}
	return at
}

// OpenJournal reads the journal at path, or starts one. With no path it remembers nothing.
func OpenJournal(path string) *Journal {
	j := &Journal{records: records{}}
	if path == "" {
		return j
	}
	flags := os.O_RDWR | os.O_CREATE | os.O_APPEND
	if isStale(path) {
		flags |= os.O_TRUNC
	}
	if j.err = os.MkdirAll(filepath.Dir(path), 0o700); j.err == nil {
		j.file, j.err = os.OpenFile(path, flags, 0o600)
	}
	if j.err != nil {
		return j
	}
	j.readOn()
	j.keep(os.Chtimes(path, time.Time{}, time.Now())) // a try with no news counts too
	return j
}

func isStale(path string) bool {
	info, err := os.Stat(path)
	return err == nil && time.Since(info.ModTime()) > journalLife
}

// readOn takes in the lines that have been added, by this process or another.
func (j *Journal) readOn() {
	j.mu.Lock()
	defer j.mu.Unlock()
	raw, err := io.ReadAll(io.NewSectionReader(j.file, j.read, math.MaxInt64))
	j.err = cmp.Or(j.err, err)
	j.records.add(raw)
	j.read += int64(max(bytes.LastIndexByte(raw, '\n'), 0)) // the last line may still be growing
}

func (all records) add(lines []byte) {
	for line := range strings.Lines(string(lines)) {
		// A line that a crash has cut short lacks its last word.
		if words := strings.Fields(line); len(words) == 4 && words[0] == journalVersion {
			key, stage := words[1], Stage(words[2])
			if _, has := all[key]; has && stage == wanted {
				continue
			}
			if id, err := vault.ParseBackupID(words[3]); err == nil {
				all[key] = Record{id, stage}
			}
		}
	}
}

// Forget drops every record. The file stays, since a try that is still running hears through it of what comes back.
func (j *Journal) Forget() error {
	if j.file == nil {
		return nil
	}
	err := write(j.file, Record{Stage: Dropped}, slices.Collect(maps.Keys(j.records))...)
	j.readOn()
	return err
}

// clusterMark starts the key of the record that names a journal's cluster. The rest is its ID, in hexadecimal.
const clusterMark = "cluster-"

// Bind notes the cluster that the backups come from. It fails if earlier tries chose any in another: those would pass for erased ones.
func (j *Journal) Bind(cluster []byte) error {
	own := fmt.Sprintf("%s%x", clusterMark, cluster)
	chose := slices.ContainsFunc(slices.Collect(maps.Values(j.records)), func(r Record) bool { return r.Backup != vault.BackupID{} })
	for key, r := range j.records {
		if !strings.HasPrefix(key, clusterMark) || key == own || r.Stage == Dropped {
			continue
		}
		if chose {
			return vault.Errorf(vault.Failed, "an unfinished recovery by this plan took its backups from another cluster: "+
				"use that one's config, or give --restart to begin anew with this one")
		}
		j.Note(key, Record{Stage: Dropped})
	}
	j.cluster = own
	j.Note(own, Record{Stage: Chosen})
	return nil
}

// Get returns what this recovery noted or was told, or else what another had brought back when it began.
func (j *Journal) Get(key string) (Record, bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	r, found := j.records[key]
	if !found {
		r, found = j.learnt[key]
	}
	return r, found && r.Stage != Dropped
}

// Own returns only what this recovery noted or was told. Another plan's choice of a backup may be days old, and does not bind it.
func (j *Journal) Own(key string) (Record, bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	r, found := j.records[key]
	return r, found && r.Stage != Dropped
}

// Note writes a record. One that is Done or Redone is synced.
func (j *Journal) Note(key string, r Record) {
	if j.file == nil {
		return
	}
	j.keep(write(j.file, r, key))
}

func appendLine(lines []byte, key string, r Record) []byte {
	return fmt.Appendf(lines, "\n%s %s %s %s", journalVersion, key, r.Stage, r.Backup)
}

func write(file *os.File, r Record, keys ...string) error {
	var lines []byte
	for _, key := range keys {
		lines = appendLine(lines, key, r)
	}
	_, err := file.Write(lines)
	if err == nil && (r.Stage == Done || r.Stage == Redone) {
		err = file.Sync()
	}
	return err
}

func (j *Journal) keep(err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.err = cmp.Or(j.err, err)
}

// putBack writes the journal anew if a restore has replaced it, or a link on the way to it.
func (j *Journal) putBack() error {
	path := j.file.Name()
	own, err := j.file.Stat()
	if named, gone := os.Stat(path); err != nil || gone == nil && os.SameFile(own, named) {
		return err
	}
	lines, err := io.ReadAll(io.NewSectionReader(j.file, 0, own.Size()))
	if err != nil {
		return err
	}
	again := OpenJournal(path)
	if again.file != nil {
		_, err = again.file.Write(lines)
		err = errors.Join(err, again.file.Sync(), again.file.Close())
	}
	return errors.Join(again.err, err)
}

// Close removes the journal of a recovery that is finished, and returns any failure to keep it.
func (j *Journal) Close(finished bool) error {
	if j.file == nil {
		return j.err
	}
	if !finished {
		j.keep(j.putBack())
	}
	err := j.file.Close()
	if finished {
		if err = os.Remove(j.file.Name()); errors.Is(err, fs.ErrNotExist) { // the same command ran beside this one
			return nil
		}
		return err
	}
	return errors.Join(j.err, err)
}
