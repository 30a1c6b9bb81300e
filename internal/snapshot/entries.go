package snapshot

import (
	"errors"
	"io"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/tree"
)

// Selection is some paths of a backup with all that lies under them. It is in tree
// order, and none of its paths is within another.
type Selection []string

// CleanPath turns a path as a person writes it into an entry's.
func CleanPath(name string) string {
	if name = path.Clean(strings.TrimLeft(name, "/")); name == "." {
		return ""
	}
	return name
}

// Select checks that the paths are in the backup. No paths means all of it.
func (s *Snapshot) Select(paths ...string) (Selection, error) {
	if len(paths) == 0 {
		return Selection{""}, nil
	}
	clean := make([]string, len(paths))
	for i, name := range paths {
		clean[i] = CleanPath(name)
	}
	slices.SortFunc(clean, tree.Compare)
	var selection Selection
	reader := s.reader()
	for _, name := range clean {
		if _, err := reader.Lookup(name); err != nil {
			return nil, err
		}
		if len(selection) == 0 || !tree.Within(name, selection[len(selection)-1]) {
			selection = append(selection, name)
		}
	}
	return selection, nil
}

// Contains reports whether a path is selected.
func (s Selection) Contains(name string) bool {
	at, found := slices.BinarySearchFunc(s, name, tree.Compare)
	return found || at > 0 && tree.Within(name, s[at-1])
}

// Size returns the sum of the selected files' sizes, or 0 if only a walk could tell.
func (s *Snapshot) Size(selection Selection) uint64 {
	if selection.Contains("") {
		return s.Backup.LogicalBytes
	}
	return 0
}

// Walk visits the entry at a path and all under it, and then makes the last check.
// If visit returns fs.SkipDir for a folder, the folder's contents are not read.
func (s *Snapshot) Walk(top string, visit func(*tree.Entry) error) error {
	top = CleanPath(top)
	reader := s.reader()
	e, err := reader.Lookup(top)
	for err == nil && tree.Within(e.Path, top) {
		if err = s.Hold(); err == nil {
			err = visit(e)
		}
		if errors.Is(err, fs.SkipDir) {
			if err = nil; e.Path == top {
				break
			} else if e.Kind == tree.Dir {
				err = reader.Seek(tree.After(e.Path))
			}
		}
		if err != nil {
			break
		}
		if e, err = reader.Next(); errors.Is(err, io.EOF) {
			return s.Finish(nil)
		}
	}
	return s.Finish(err)
}

func (s *Snapshot) reader() *tree.Reader { return tree.NewReader(s.ctx, s.root, s.chunks.Tree) }

// Entries yields the selected entries in order, or stops with an error. With
// ancestors, it yields the folders that lead to them too. Its user calls Finish.
func (s *Snapshot) Entries(selection Selection, ancestors bool) iter.Seq2[*tree.Entry, error] {
	return func(yield func(*tree.Entry, error) bool) {
		pass := func(e *tree.Entry, err error) bool {
			if err == nil {
				err = s.Hold()
			}
			if err != nil {
				yield(nil, err)
				return false
			}
			return yield(e, nil)
		}
		reader := s.reader()
		for i, top := range selection {
			for end := 0; ancestors && end < len(top); end++ {
				isNew := (end == 0 || top[end] == '/') && (i == 0 || !tree.Within(selection[i-1], top[:end]))
				if isNew && !pass(reader.Lookup(top[:end])) {
					return
				}
			}
			for e, err := range reader.Under(top) {
				if !pass(e, err) {
					return
				}
			}
		}
	}
}
