package recovery

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	claimSuffix = ".lock"
	claimPoll   = 50 * time.Millisecond
	wholePlan   = "" // no source has this name
)

// Share links it with the journals in a folder: those of other recoveries that are unfinished, such as other parts of the plan.
// They hear of each of their sources that comes back. If it is to learn, it also takes over those that they know to be back.
// only names the sources of its part of the plan, unless it runs all.
func (j *Journal) Share(folder string, plan *Plan, only []string, learn bool) {
	j.folder, j.plan, j.learnt = folder, plan.file, records{}
	if only == nil {
		only = []string{wholePlan}
	}
	for _, source := range only {
		if key := j.partKey(source); key != "" {
			j.Want(key)
		}
	}
	if !learn {
		return
	}
	j.eachOther(func(_ string, lines []byte) error {
		theirs := records{}
		theirs.add(lines)
		if !theirs.isOfOtherCluster(j.cluster) {
			j.siblings = append(j.siblings, theirs)
		}
		for key, r := range theirs {
			if r.Stage == Done || r.Stage == Redone {
				j.learnt[key] = r
			}
		}
		return nil
	})
}

// partKey names a source's part of the plan, however that is mended. A plan that was read from no file has none.
func (j *Journal) partKey(source string) string {
	if j.plan == "" {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "part %q %q", j.plan, source)))
}

// eachOther reads the shared journals as they are now. Any may finish meanwhile.
func (j *Journal) eachOther(do func(path string, lines []byte) error) {
	if j.folder == "" {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	keep := func(err error) {
		if !errors.Is(err, fs.ErrNotExist) {
			j.err = cmp.Or(j.err, err)
		}
	}
	entries, err := os.ReadDir(j.folder)
	keep(err)
	for _, entry := range entries {
		path := filepath.Join(j.folder, entry.Name())
		if j.file != nil && path == filepath.Clean(j.file.Name()) || filepath.Ext(path) == claimSuffix || isStale(path) {
			continue
		}
		lines, err := os.ReadFile(path)
		if err == nil {
			err = do(path, lines)
		}
		keep(err)
	}
}

// Want has other recoveries tell this one if they bring a source back. It takes a place's key and the source's other keys.
// What was learnt of those becomes this recovery's own, since the one that knew it may finish first.
func (j *Journal) Want(place string, keys ...string) {
	j.mu.Lock()
	_, own := j.records[place]
	j.mu.Unlock()
	if own {
		return
	}
	if _, learnt := j.learnt[place]; !learnt {
		j.Note(place, Record{Stage: wanted})
		return
	}
	for _, key := range append(keys, place) {
		if r, learnt := j.learnt[key]; learnt {
			j.Note(key, r)
		}
	}
}

// NoteDone says that a source is back, under its place's key and other keys, here and in each shared journal that has the source.
func (j *Journal) NoteDone(source string, backup vault.BackupID, place string, keys ...string) {
	j.noteEverywhere(source, Record{backup, Done}, place, keys)
}

// NoteUnfinished is NoteDone for a source that is in place but for some paths.
func (j *Journal) NoteUnfinished(source string, backup vault.BackupID, place string) {
	j.noteEverywhere(source, Record{backup, Redone}, place, nil)
}

func (j *Journal) noteEverywhere(source string, r Record, place string, keys []string) {
	keys = append(keys, place)
	if j.file != nil {
		j.keep(write(j.file, r, keys...))
	}
	j.eachOther(func(path string, lines []byte) error {
		at := bytes.LastIndex(lines, []byte("\n"+journalVersion+" "+place))
		has := func(key string) bool { return key != "" && bytes.Contains(lines, []byte(key)) }
		// The same plan may have been mended since. A journal of 0.4.0 has only a step's Key.
		if at < 0 && !slices.ContainsFunc(append([]string{j.partKey(wholePlan), j.partKey(source)}, keys...), has) || at >= 0 && bytes.HasPrefix(lines[at:], appendLine(nil, place, r)) {
			return nil
		}
		theirs := records{}
		theirs.add(lines)
		if theirs.isOfOtherCluster(j.cluster) { // its steps mean other backups, so it hears only that the place is in use
			return tell(path, r, place)
		}
		return tell(path, r, keys...)
	})
}

// Drop forgets a record, here and in each shared journal that has it.
func (j *Journal) Drop(key string) {
	if _, has := j.Get(key); has {
		j.Note(key, Record{Stage: Dropped})
	}
	j.eachOther(func(path string, lines []byte) error {
		if !bytes.Contains(lines, []byte(key)) {
			return nil
		}
		return tell(path, Record{Stage: Dropped}, key)
	})
}

// NoteBegun tells each shared journal that has a place's key as back that it is about to change.
func (j *Journal) NoteBegun(backup vault.BackupID, place string) {
	j.eachOther(func(path string, lines []byte) error {
		theirs := records{}
		if bytes.Contains(lines, []byte(place+" "+string(Done))) {
			theirs.add(lines)
		}
		if theirs[place].Stage != Done {
			return nil
		}
		return tell(path, Record{backup, Redone}, place)
	})
}

// tell leaves a journal its age, so that one which nobody runs is forgotten in time.
func tell(path string, r Record, keys ...string) error {
	before, err := os.Stat(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(write(file, r, keys...), file.Close(), os.Chtimes(path, time.Time{}, before.ModTime()))
}

// Claim waits until no other recovery is at work on a place's key, and then reads what this one has been told.
// So a source that Get does not give as back cannot come back by another's hand before release.
func (j *Journal) Claim(ctx context.Context, place string) (release func(), _ error) {
	if j.file == nil {
		return func() {}, nil
	}
	defer j.readOn()
	path := filepath.Join(cmp.Or(j.folder, filepath.Dir(j.file.Name())), place+claimSuffix)
	for {
		lock := flock.New(path)
		if _, err := lock.TryLockContext(ctx, claimPoll); err != nil {
			if ctx.Err() == nil {
				j.keep(err)
			}
			return func() {}, ctx.Err()
		}
		// Whoever held it has removed the file.
		held, err := lock.Stat()
		if named, gone := os.Stat(path); err != nil || gone == nil && os.SameFile(held, named) {
			return func() { _ = errors.Join(os.Remove(path), lock.Unlock()) }, nil
		}
		j.keep(lock.Unlock())
	}
}
