package source

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup saves what a named path leads to under the path's own name. So it records each symlink on
// the way, or an erasure request that gives a file's real path would not find it.

const (
	// maxLinkBytes is the longest path that a system resolves.
	maxLinkBytes = 4096
	// maxMoreUnderBytes is what a record may take beyond its room.
	maxMoreUnderBytes = 1024
)

// symlinks are those that lead to the named paths.
type symlinks struct {
	links []*api.Symlink
	known map[[2]string]*api.Symlink // by path and target
	seen  map[lookedAt]bool
}

type lookedAt struct {
	path     string
	followed bool
}

// trace adds the symlinks among the names of an absolute path, which has "/" between them and may have "..".
// followed says that the backup has the path under these very names.
func (s *symlinks) trace(path string, followed bool) {
	if s.seen == nil {
		s.seen = map[lookedAt]bool{}
	}
	for ; path != "" && !s.seen[lookedAt{path, followed}]; path, _ = tree.Split(path) {
		s.seen[lookedAt{path, followed}] = true
		text, err := os.Readlink(path)
		if err != nil {
			continue
		}
		above, name := tree.Split(path)
		folder, found := resolve(above + "/")
		target, reached := resolve(path)
		if !found || !reached {
			continue
		}
		if s.add(folder+"/"+name, target, false); followed {
			s.add(path, target, true)
		}
		if !filepath.IsAbs(text) {
			text = folder + "/" + text
		}
		s.trace(filepath.ToSlash(text), false)
	}
}

// resolve returns a path without symlinks. A link such as /proc/1/root may not lead where it says.
func resolve(path string) (plain string, ok bool) {
	plain, err := evalLinks(path)
	if err != nil || len(plain) > maxLinkBytes {
		return "", false
	}
	a, errA := os.Stat(path)
	b, errB := os.Stat(plain)
	return strings.TrimSuffix(filepath.ToSlash(plain), "/"), errA != nil || errB != nil || os.SameFile(a, b)
}

func (s *symlinks) add(path, target string, followed bool) {
	if s.known == nil {
		s.known = map[[2]string]*api.Symlink{}
	}
	key := [2]string{path, target}
	if s.known[key] == nil {
		s.known[key] = &api.Symlink{Path: []byte(path), Target: []byte(target)}
		s.links = append(s.links, s.known[key])
	}
	s.known[key].Followed = s.known[key].Followed || followed
}

// retrace is for a named file that is no longer the one that was traced. Unlike a folder, it is opened only in its turn.
func (s *symlinks) retrace(path string) {
	s.seen = nil
	s.trace(path, true)
}

// record returns about room bytes of them at most.
func (s *symlinks) record(room int) *api.Symlinks {
	r := new(api.Symlinks)
	for _, link := range s.links {
		if room -= link.SizeVT() + pathOverhead; room >= 0 && len(r.Links) < api.MaxSymlinks {
			r.Links = append(r.Links, link.CloneVT())
			continue
		}
		folder, _ := tree.Split(string(link.Target))
		if !r.More {
			r.More, r.MoreUnder = true, []byte(folder)
		}
		for !tree.Within(folder, string(r.MoreUnder)) || len(r.MoreUnder) > maxMoreUnderBytes {
			above, _ := tree.Split(string(r.MoreUnder))
			r.MoreUnder = []byte(above)
		}
	}
	return r
}
