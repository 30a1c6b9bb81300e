package tiebreaker

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// The log is a folder of numbered folders with one file each. An entry is written aside, and then renamed to the next number.
// That rename fails if the number is taken, on shares without hard links or locks too, and no reader sees half an entry.

const (
	formatVersion = 1
	entryFile     = "entry.json"
	maxEntryBytes = 1 << 20
	maxEntries    = 999_999
	// maxTries bounds how often an append starts over because another command came first.
	maxTries = 32
	// Several administrators share the log, so the umask and the share decide who may write.
	folderMode, fileMode = 0o777, 0o666
)

var entryName = regexp.MustCompile(`^[0-9]{6}$`)

// entry is one change. Its state is the whole state after it, so only the last entry is read.
type entry struct {
	Version int `json:"version"`
	state
}

// state is the present turn, and the claims on it that may have taken effect.
type state struct {
	// Turn is empty once the cluster has moved to another tiebreaker.
	Turn   string  `json:"turn"`
	Claims []claim `json:"claims,omitempty"`
}

type claim struct {
	// Survivor is the name of the site that stays.
	Survivor string `json:"survivor"`
	// Next is the turn that the survivor's map has once the replacement has taken effect.
	Next string    `json:"next"`
	Made time.Time `json:"made"`
}

func (l Log) pathOf(number int) string { return filepath.Join(l.dir, fmt.Sprintf("%06d", number)) }

// last returns the last entry's state and number, which is 0 in an empty log.
func (l Log) last() (_ state, number int, _ error) {
	listed, err := os.ReadDir(l.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return state{}, 0, vault.Errorf(vault.Unavailable, "%q has no tiebreaker of this cluster, so its share may not be mounted", filepath.Dir(l.dir))
	} else if err != nil {
		return state{}, 0, l.unusable(err)
	}
	for _, item := range listed {
		if !entryName.MatchString(item.Name()) {
			continue
		}
		if number++; item.Name() != filepath.Base(l.pathOf(number)) {
			return state{}, 0, l.unusable(fmt.Errorf("its entry %d is missing", number))
		}
	}
	if number == 0 {
		return state{}, 0, nil
	}
	var last entry
	raw, err := config.ReadUpTo(filepath.Join(l.pathOf(number), entryFile), maxEntryBytes)
	if err == nil {
		err = json.Unmarshal(raw, &last)
	}
	if err == nil && last.Version != formatVersion {
		err = fmt.Errorf("it has format %d, and this program reads format %d", last.Version, formatVersion)
	}
	if err != nil {
		return state{}, 0, l.unusable(fmt.Errorf("entry %d: %w", number, err))
	}
	return last.state, number, nil
}

func (l Log) unusable(cause error) error {
	return vault.Errorf(vault.Unavailable, "the tiebreaker in %q cannot be used: %v", l.dir, cause)
}

// update appends the state that change makes of the last one. change runs again if another command comes first.
// If it changes nothing, nothing is appended, but the log must still be writable.
func (l Log) update(change func(*state) error) (err error) {
	for range maxTries {
		last, number, readErr := l.last()
		if readErr != nil {
			return readErr
		}
		if number == maxEntries {
			return l.unusable(errors.New("it is full"))
		}
		next := state{last.Turn, slices.Clone(last.Claims)}
		if err := change(&next); err != nil {
			return err
		}
		path := l.pathOf(number + 1)
		if next.Turn == last.Turn && slices.Equal(next.Claims, last.Claims) {
			path = ""
		}
		if err = l.write(path, next); err == nil {
			return nil
		}
		if _, absent := os.Stat(path); absent != nil {
			break
		}
	}
	return l.unusable(err)
}

// write makes an entry at a path. Without one it only shows that it could.
func (l Log) write(path string, s state) error {
	raw, err := json.MarshalIndent(entry{formatVersion, s}, "", " ")
	if err != nil {
		return err
	}
	aside := filepath.Join(l.dir, ".new-"+rand.Text())
	if err := os.Mkdir(aside, folderMode); err != nil {
		return err
	}
	defer os.RemoveAll(aside)
	file, err := os.OpenFile(filepath.Join(aside, ".new"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err == nil {
		err = folder.Replace(folder.OS{}, file, file.Name(), filepath.Join(aside, entryFile), append(raw, '\n'))
	}
	if err != nil || path == "" {
		return err
	}
	if err := os.Rename(aside, path); err != nil {
		return err
	}
	return folder.Sync(folder.OS{}, l.dir)
}
