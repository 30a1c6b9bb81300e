package snapshot

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"path"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Selection is some paths of a backup with all that lies under them. It is in tree
// order, and none of its paths is within another.
type Selection []string

// CleanPath turns a path as a person writes it into an entry's.
func CleanPath(name string) string { return api.CleanPath(name) }

func (s *Snapshot) locate(reader *tree.Reader, name string) (string, error) {
	if s.Manifest.GetObject() != nil { // its key is no path on a machine, even if it starts as a drive does
		return CleanPath(name), nil
	}
	if s.Manifest.Origin().Windows {
		return s.locateOnWindows(reader, name)
	}
	if !path.IsAbs(api.Slashed([]byte(name))) {
		return CleanPath(name), nil // without a look at parts of the tree that may be lost
	}
	l, err := s.Manifest.Layout(reader)
	if err != nil {
		return "", err
	}
	return l.Select(name), nil
}

// locateOnWindows takes either slash, and any case of the letters that fits only one entry.
func (s *Snapshot) locateOnWindows(reader *tree.Reader, name string) (string, error) {
	l, err := s.Manifest.Layout(reader)
	if err != nil {
		return "", err
	}
	place := l.Select(l.Native(name))
	if exact, err := l.Entry(place); exact != nil || err != nil {
		return place, err
	}
	spellings, err := reader.Spellings(place, true)
	if len(spellings) == 1 {
		place = spellings[0]
	}
	return place, err
}

// Layout says what a path means in the backup.
func (s *Snapshot) Layout() (api.Layout, error) { return s.Manifest.Layout(s.reader()) }

// Select checks that the paths are in the backup. No paths means all of it.
func (s *Snapshot) Select(paths ...string) (Selection, error) {
	if len(paths) == 0 {
		return Selection{""}, nil
	}
	clean, reader := make([]string, len(paths)), s.reader()
	for i, name := range paths {
		var err error
		if clean[i], err = s.locate(reader, name); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(clean, tree.Compare)
	var selection Selection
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

// Lookup returns the entry at a path of the tree, even one that is left out. It serves a restore's checks of its destination.
func (s *Snapshot) Lookup(name string) (*tree.Entry, error) {
	e, err := s.reader().Lookup(name)
	return withoutACLCopies(e), err
}

// withoutACLCopies drops those that releases up to 0.4.0 saved. e may be nil.
func withoutACLCopies(e *tree.Entry) *tree.Entry {
	if e == nil || !slices.ContainsFunc(e.Xattrs, tree.Xattr.IsACLCopy) {
		return e
	}
	without := *e
	without.Xattrs = slices.DeleteFunc(slices.Clone(e.Xattrs), tree.Xattr.IsACLCopy)
	return &without
}

// HasAccounts reports whether a selection has the backup's list of accounts, as that of a whole system does.
// One that is lost for good does not come back. Any other failure to find it is an error.
func (s *Snapshot) HasAccounts(selection Selection) (bool, error) {
	_, comesBack, err := s.findList(selection, "/etc/passwd")
	return comesBack, err
}

// HasGroups is HasAccounts for the list of groups, which a restore may leave out or bring back by itself.
func (s *Snapshot) HasGroups(selection Selection) (bool, error) {
	saved, comesBack, err := s.findList(selection, "/etc/group")
	if saved || err != nil {
		return comesBack, err
	}
	return s.HasAccounts(selection)
}

func (s *Snapshot) findList(selection Selection, path string) (saved, comesBack bool, _ error) {
	reader := s.reader()
	accounts, err := s.locate(reader, path)
	if err == nil && (!selection.Contains(accounts) || s.Omitted.Has(accounts, false)) {
		return true, false, nil
	} else if err == nil {
		_, err = reader.Lookup(accounts)
	}
	if kind := vault.KindOf(fetch.Verdict(err)); err != nil && kind != vault.NotFound && kind != vault.Damaged {
		return false, false, fmt.Errorf("look for the backup's list of accounts: %w", fetch.Verdict(err))
	}
	return err == nil, err == nil, nil
}

// Contains reports whether a path is selected.
func (s Selection) Contains(name string) bool {
	at, found := slices.BinarySearchFunc(s, name, tree.Compare)
	return found || at > 0 && tree.Within(name, s[at-1])
}

// Size returns the sum of the selected files' sizes, or 0 if only a walk could tell.
func (s *Snapshot) Size(selection Selection) uint64 {
	if selection.Contains("") && s.Omitted == nil {
		return s.Backup.LogicalBytes
	}
	return 0
}

// Walk visits the entry at a path and all under it, and then makes the last check.
// If visit returns fs.SkipDir for a folder, the folder's contents are not read.
func (s *Snapshot) Walk(top string, visit func(*tree.Entry) error) error {
	reader := s.reader()
	top, err := s.locate(reader, top)
	if err != nil {
		return s.Finish(err)
	}
	e, err := reader.Lookup(top)
	if err == nil && s.Omitted.hasEntry(e) {
		err = vault.Errorf(vault.NotFound, "%q is among what is to be left out", top)
	}
	for err == nil && tree.Within(e.Path, top) {
		if err = s.EnsureLease(); err == nil {
			err = visit(withoutACLCopies(e))
		}
		if errors.Is(err, fs.SkipDir) {
			if err = nil; e.Path == top {
				break
			} else if e.Kind == tree.Dir {
				err = reader.SkipTo(tree.After(e.Path))
			}
		}
		if err != nil {
			break
		}
		if e, err = s.nextKept(reader); errors.Is(err, io.EOF) {
			return s.Finish(nil)
		}
	}
	return s.Finish(err)
}

func (s *Snapshot) reader() *tree.Reader { return tree.NewReader(s.ctx, s.root, s.chunks.Tree) }

// ErrGap marks the error that stands for a lost part of the tree. Entries can go on after it.
var ErrGap = errors.New("part of the list of files is lost")

// Entries yields the selected entries in order, or stops with an error. With
// ancestors, it yields the folders that lead to them too. Its user calls Finish.
func (s *Snapshot) Entries(selection Selection, ancestors bool) iter.Seq2[*tree.Entry, error] {
	return func(yield func(*tree.Entry, error) bool) {
		reader := s.reader()
		if s.Omitted != nil {
			selection = s.kept(reader, selection)
		}
		if s.Omitted != nil && len(selection) == 0 && ancestors {
			s.scan(reader, "", false, yield)
		}
		for i, top := range selection {
			for end := 0; ancestors && end < len(top); end++ {
				isNew := (end == 0 || top[end] == '/') && (i == 0 || !tree.Within(selection[i-1], top[:end]))
				if isNew && !s.scan(reader, top[:end], false, yield) {
					return
				}
			}
			if !s.scan(reader, top, true, yield) {
				return
			}
		}
	}
}

// scan yields the entry at top and, if deep, all under it. It reports whether to go on.
func (s *Snapshot) scan(reader *tree.Reader, top string, deep bool, yield func(*tree.Entry, error) bool) bool {
	_ = reader.Seek(top) // Next repeats its error
	var last *tree.Entry
	for salvaged := false; ; {
		e, err := reader.Next()
		if vault.KindOf(err) == vault.Damaged && !salvaged {
			var lost bool
			from, near := top, top
			if last != nil {
				from, near = last.Path+"/", last.Path
			}
			gap := vault.Errorf(vault.Damaged, "%w after %q: %w", ErrGap, near, err)
			if lost, err = reader.Salvage(from); lost && !yield(nil, gap) {
				return false
			}
			if salvaged = true; err == nil {
				continue
			}
		}
		if errors.Is(err, io.EOF) || err == nil && (!tree.Within(e.Path, top) || !deep && e.Path != top) {
			return true
		}
		if err == nil {
			err = s.EnsureLease()
		}
		if err != nil {
			yield(nil, err)
			return false
		}
		omitted := s.Omitted.hasEntry(e)
		if omitted && e.Kind == tree.Dir {
			_ = reader.SkipTo(tree.After(e.Path)) // Next repeats its error
		}
		if !omitted && !yield(withoutACLCopies(e), nil) {
			return false
		}
		if last, salvaged = e, false; e.Path == top && (!deep || e.Kind != tree.Dir) {
			return true
		}
	}
}
