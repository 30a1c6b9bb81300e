package node

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// levelPrefix and a level name an empty file in the data folder, which takes no room on a full disk.
const levelPrefix = "format-level-"

// levelStamp is the highest format level that may be in the data folder. It implements wire.Levels.
//
// Say the cluster goes to level 2. The node that first takes up that map stamps its folder, and only then writes at level 2.
// All its frames now say 2, so each node that hears from it stamps its own folder before it reads them. Whatever is
// written at level 2 therefore reaches only stamped folders, and a release that knows only level 1 refuses both those
// frames and those folders. See journal/format-level.md.
type levelStamp struct {
	fs    vfs.FS
	dir   string
	known vault.Level
	// failed has why the node must end: it is of no use to a cluster whose level it cannot reach.
	failed chan error

	stamping pace.Lock
	reached  atomic.Uint32
}

// load refuses a folder of a level that this release does not know.
func (s *levelStamp) load() error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return fmt.Errorf("read the format level of %s: %w", s.dir, err)
	}
	highest := vault.FirstLevel
	for _, name := range names {
		digits, isStamp := strings.CutPrefix(name, levelPrefix)
		if level, err := strconv.ParseUint(digits, 10, 8); isStamp && err == nil {
			highest = max(highest, vault.Level(level))
		}
	}
	s.reached.Store(uint32(highest))
	return s.check(highest)
}

func (s *levelStamp) check(level vault.Level) error {
	if level > s.known {
		return vault.Errorf(vault.Failed, "the cluster is at format level %d, and release %s knows only level %d: install the release that the other nodes run",
			level, vault.Release, s.known)
	}
	return nil
}

func (s *levelStamp) Reached() vault.Level { return vault.Level(s.reached.Load()) }

func (s *levelStamp) Reach(level vault.Level) error {
	err := s.raise(level)
	if err != nil {
		select {
		case s.failed <- err:
		default:
		}
	}
	return err
}

// watch returns once ctx ends, or Reach has failed.
func (s *levelStamp) watch(ctx context.Context) error {
	select {
	case err := <-s.failed:
		return err
	case <-ctx.Done():
		return nil
	}
}

func (s *levelStamp) raise(level vault.Level) error {
	if err := s.check(level); err != nil {
		return err
	}
	s.stamping.Lock()
	defer s.stamping.Unlock()
	if level <= s.Reached() {
		return nil
	}
	file, err := s.fs.Create(s.fs.PathJoin(s.dir, fmt.Sprint(levelPrefix, level)), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), folder.Sync(s.fs, s.dir))
	}
	if err != nil {
		return fmt.Errorf("stamp %s with format level %d: %w", s.dir, level, err)
	}
	s.reached.Store(uint32(level))
	return nil
}
