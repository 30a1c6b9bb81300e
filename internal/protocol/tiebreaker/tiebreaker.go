// Package tiebreaker keeps a cluster's log in a folder outside both sites, which lets only one site replace the other (R8).
//
// A turn is a random word, which the cluster's map and the log both hold. A replacement claims the turn in the log, and the
// nodes then put the claim's next turn into their map. Only one site has claims on a turn, and a turn that has ended never returns.
// Only commands use the folder. No node does, and nothing but a replacement waits for it.
package tiebreaker

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Log is one cluster's part of a tiebreaker's folder. Several clusters may share a folder.
type Log struct{ dir string }

// In returns a cluster's log in a folder. It reads nothing yet.
func In(dir string, m *site.Map) Log {
	return Log{filepath.Join(dir, fmt.Sprintf("lockvault-%x", m.ClusterId))}
}

// Prepare makes a cluster's log in a folder if it has none, and returns a tiebreaker there whose turn has yet to begin.
// It does not make the folder, whose absence may mean that a share is not mounted.
func Prepare(dir string, m *site.Map) (*site.Tiebreaker, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	log := In(dir, m)
	if err := log.checkExclusive(); err != nil {
		return nil, err
	}
	if err := os.Mkdir(log.dir, folderMode); errors.Is(err, fs.ErrNotExist) {
		return nil, vault.Errorf(vault.Invalid, "there is no folder %q for the tiebreaker: mount its share, or make it", dir)
	} else if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, log.unusable(err)
	}
	if err := folder.Sync(folder.OS{}, dir); err != nil {
		return nil, log.unusable(err)
	}
	prepared := &site.Tiebreaker{Folder: dir, Turn: rand.Text()}
	if err := prepared.Check(); err != nil {
		return nil, err
	}
	return prepared, log.Touch()
}

// Found gives a tiebreaker to the first map of a cluster that has not yet run.
func Found(dir string, m *site.Map) (err error) {
	if m.Settings.Tiebreaker, err = Prepare(dir, m); err != nil {
		return err
	}
	return In(dir, m).Begin(m.Settings.Tiebreaker.Turn)
}

// Touch shows that the log can be read and written.
func (l Log) Touch() error { return l.update(func(*state) error { return nil }) }

// Begin starts a turn that both sites have logged, and so ends all claims on the last.
func (l Log) Begin(turn string) error {
	return l.update(func(s *state) error {
		*s = state{Turn: turn}
		return nil
	})
}

// Close ends the last turn, and starts no other.
func (l Log) Close() error { return l.Begin("") }

// Check fails unless either site could claim a turn.
func (l Log) Check(turn string) error {
	if err := l.checkExclusive(); err != nil {
		return err
	}
	return l.update(func(s *state) error { return l.admit(s, turn, "") })
}

// Claim takes a turn for the site that stays, and returns the next. That site may claim it again, as after a crash.
func (l Log) Claim(turn, survivor string) (next string, _ error) {
	if err := l.checkExclusive(); err != nil {
		return "", err
	}
	mine := claim{Survivor: survivor, Next: rand.Text(), Made: time.Now().UTC().Truncate(time.Second)}
	return mine.Next, l.update(func(s *state) error {
		err := l.admit(s, turn, survivor)
		s.Claims = append(s.Claims, mine)
		return err
	})
}

// admit brings the state up to a map's turn, and fails unless the survivor may claim it.
func (l Log) admit(s *state, turn, survivor string) error {
	// The last claim took effect, and its command ended before it could say so. An earlier claim would not do:
	// the later one may be from the same site on old disks, and may have taken effect too.
	if n := len(s.Claims); n > 0 && s.Claims[n-1].Next == turn {
		*s = state{Turn: turn}
	}
	if s.Turn != turn {
		return vault.Errorf(vault.Failed, "the tiebreaker in %q is at another turn than this site: the site has itself been replaced, "+
			"or is on disks from before a replacement or a tiebreaker set, or that folder is an old one", l.dir)
	}
	if i := slices.IndexFunc(s.Claims, func(c claim) bool { return c.Survivor != survivor }); i >= 0 {
		return vault.Errorf(vault.Failed, "the tiebreaker shows that a replacement through %q began at %s, so that site may be running on by itself",
			s.Claims[i].Survivor, s.Claims[i].Made.Format(time.RFC3339))
	}
	return nil
}

// Settle ends the claim whose next turn is given, once it is certain what became of it. The survivor's map has the turn
// reached, which is empty if the nodes refused. It differs from next if an earlier claim had made the same replacement.
func (l Log) Settle(next, reached string) error {
	return l.update(func(s *state) error {
		if slices.ContainsFunc(s.Claims, func(c claim) bool { return c.Next == reached }) {
			*s = state{Turn: reached}
		}
		s.Claims = slices.DeleteFunc(s.Claims, func(c claim) bool { return c.Next == next })
		return nil
	})
}
