package restore

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Some volumes take several spellings for one name. Only a folder's listing tells which it holds:
// any of them can be opened, and FUSE gives each an inode number of its own.

const onWindows = runtime.GOOS == "windows"

var (
	errSameName  = errors.New("the destination takes it for the same name as another entry of the backup")
	errShortName = errors.New("the destination takes it for the short name of another file")
	errNoName    = errors.New(`that name is not allowed on Windows`)
)

// misnamed says why an entry cannot have its name in the destination, or returns nil.
func (j *job) misnamed(path string) error {
	_, name := tree.Split(path)
	if j.drives && name == path {
		name = swapDrive(name)
	}
	if onWindows && path != "" && !isWindowsName(name) {
		return errNoName
	}
	return j.clashes[path]
}

// isWindowsName is false for a name that Windows refuses, or takes for a path, a stream, a device or a shorter name.
// Only Windows can tell.
func isWindowsName(name string) bool {
	refused := func(r rune) bool { return r < ' ' || strings.ContainsRune(`\:*?"<>|`, r) }
	return filepath.IsLocal(name) && !strings.ContainsFunc(name, refused) && strings.TrimRight(name, ". ") == name && survivesUTF16(name)
}

// Fold gives the same text for all names that some volume may take for one.
func Fold(name string) string { return norm.NFC.String(cases.Fold().String(strings.ToUpper(name))) }

// foldsCase reports whether one of all a folder's names can be found in a spelling that is not listed.
func foldsCase(in handle, names []string) bool {
	for _, name := range names {
		other := strings.Map(func(r rune) rune {
			if lower := r | 0x20; 'a' <= lower && lower <= 'z' {
				return r ^ 0x20
			}
			return r
		}, name)
		if other != name && !slices.Contains(names, other) {
			_, err := in.stat(other)
			return err == nil
		}
	}
	return false
}

// listing holds a folder's names as it spells them.
type listing struct {
	exact  map[string]bool
	folded map[string]string // once a name was found that is not listed
}

func listingOf(in handle) (*listing, error) {
	names, err := in.names()
	l := &listing{exact: make(map[string]bool, len(names))}
	for _, name := range names {
		l.exact[name] = true
	}
	return l, err
}

// spelling returns how a name that can be found is listed, or "" if that cannot be told.
func (l *listing) spelling(name string) string {
	if l.exact[name] {
		return name
	}
	if l.folded == nil {
		l.folded = make(map[string]string, len(l.exact))
		for listed := range l.exact {
			l.folded[Fold(listed)] = listed
		}
	}
	return l.folded[Fold(name)]
}

// checkSpelling reports whether what was found at an entry's path has just that name.
// If it has the name of another entry of the backup, this one is noted as a clash.
func (j *job) checkSpelling(e *tree.Entry, t twin) (exact bool, err error) {
	if t.in.listing == nil {
		t.in.listing, _ = listingOf(*t.in.folder) // then nothing in it is kept
	}
	listed := t.in.listing.spelling(t.name)
	if listed == "" && onWindows && strings.Contains(t.name, "~") {
		j.clashes[strings.Clone(e.Path)] = errShortName
	}
	if listed == t.name || listed == "" {
		return listed != "", nil
	}
	other := tree.Join(t.in.entry.Path, listed)
	switch _, err = j.snapshot.Lookup(other); {
	case vault.KindOf(err) == vault.NotFound:
	case err == nil || vault.KindOf(err) == vault.Damaged:
		j.clashes[strings.Clone(e.Path)] = fmt.Errorf("the destination takes it for the same name as %q", other)
	default:
		return false, err
	}
	return false, nil
}
