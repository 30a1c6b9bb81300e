package history

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// onDisk changes the data folder of a node that is down.
func (s *striker) onDisk(what, name string, change func(dir string) error) {
	s.struckDisks = true
	s.blow(what, name, func(context.Context, string) error { return change(s.node(name).DataDir) })
}

// doom notes the moment from which a log may be lost.
func (s *striker) doom() {
	if s.event.LosesLog {
		s.event.LostAt = s.now()
	}
}

func (s *striker) empty(names ...string) {
	s.doom()
	s.kill(names...)
	for _, name := range names {
		s.onDisk("empty", name, os.RemoveAll)
	}
}

// emptyMost takes more shards than a site can spare, and perhaps its cell's quorum.
func (s *striker) emptyMost() {
	names := s.wholeCell()
	s.empty(names[:3+s.random.IntN(len(names)-3)]...)
}

// rollBack copies disks, lets their nodes catch up and work, kills them and any others, and puts the copies back.
func (s *striker) rollBack(names []string, others ...string) {
	s.copyDisks(names)
	s.linger()
	s.putBack(names, others...)
}

// rollBackAlone starts a cell on old disks with no twin to ask. Only its marks say that it has forgotten something.
func (s *striker) rollBackAlone() {
	names := s.wholeCell()
	s.copyDisks(names)
	s.linger()
	other := s.siteName(otherSite(s.event.Site))
	s.putBack(names, other)
	s.startAll(names)
	sleep(s.ctx, 4*time.Second)
}

func (s *striker) copyDisks(names []string) {
	for _, name := range names {
		s.blow("kill", name, s.dev.Kill)
	}
	for _, name := range names {
		s.onDisk("copy", name, func(dir string) error { return os.CopyFS(dir+".old", os.DirFS(dir)) })
	}
	if s.failed == nil {
		s.failed = s.heal(s.ctx)
	}
}

func (s *striker) putBack(names []string, others ...string) {
	s.doom()
	s.kill(slices.Concat(others, names)...)
	for _, name := range names {
		s.swapData("roll back", name, ".old", "")
	}
}

// rot flips bytes in about a third of each node's files, cuts them short or removes them.
func (s *striker) rot(names ...string) {
	s.kill(names...)
	for _, name := range names {
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		s.onDisk("rot", name, func(dir string) error {
			return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() || random.IntN(3) > 0 {
					return err
				}
				return spoil(path, random)
			})
		})
	}
}

func spoil(path string, random *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	switch random.IntN(5) {
	case 0:
		return os.Remove(path)
	case 1:
		return os.Truncate(path, random.Int64N(int64(len(data))))
	}
	for range 1 + random.IntN(8) {
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	}
	return os.WriteFile(path, data, 0o600)
}
