package restore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Presence says whether what was restored earlier is still in its place. It
// compares no contents and wants only some of the names: the files may be in use.
type Presence struct {
	// Lacking is a chosen path, or a volume mounted under one, that has nothing of the backup.
	Lacking string
	// Blank says that nothing stands at any chosen path, so another restore would replace nothing.
	Blank bool
}

// IsBlank reports whether nothing stands at a path, or only a folder that counts as empty.
func IsBlank(path string) bool {
	folder, found, err := openPath(path)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer folder.closeTop()
	names, err := folder.names()
	return err == nil && isBlank(folder, found, names)
}

// FindPresence looks for some paths of a backup, or with none for all of it, in dest.
func FindPresence(s *snapshot.Snapshot, selection snapshot.Selection, dest string) (p Presence, err error) {
	p.Blank = true
	for _, path := range selection {
		p.Blank = p.Blank && IsBlank(placeIn(dest, s.Manifest, path))
	}
	for _, path := range append(blankVolumes(s.Manifest, dest, selection), selection...) {
		there, err := holdsSome(s, dest, path)
		if err != nil {
			return p, err
		}
		if !there {
			p.Lacking = placeIn(dest, s.Manifest, path)
		}
	}
	return p, nil
}

// FindOmitted returns where dest has files that a backup's omitted places hold.
func FindOmitted(s *snapshot.Snapshot, selection snapshot.Selection, dest string) (found []string, _ error) {
	err := s.EachFileAtOmittedPlaces(selection, func(path string) {
		place := placeIn(dest, s.Manifest, path)
		if _, err := os.Lstat(place); !errors.Is(err, fs.ErrNotExist) {
			found = append(found, place)
		}
	})
	return found, err
}

// placeIn returns where a restore to dest puts a path of a backup.
func placeIn(dest string, manifest *api.Manifest, path string) string {
	if renamesDrives(manifest) {
		path = swapDrive(path)
	}
	return filepath.Join(dest, path)
}

// blankVolumes returns the chosen paths that hold nothing, and at which a volume is mounted now or was at the backup.
// A mount in memory is empty after any start, so it does not count.
func blankVolumes(manifest *api.Manifest, dest string, selection snapshot.Selection) (paths []string) {
	paths = source.VolumesUnder(dest)
	for _, m := range manifest.GetCoverage().GetMounts() {
		path, under := strings.CutPrefix(string(m.Point), manifest.TopFolder()+"/")
		if under && m.Volume != 0 {
			paths = append(paths, path)
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool {
		return !selection.Contains(path) || !IsBlank(placeIn(dest, manifest, path))
	})
}

// holdsSome reports whether one of the entries in a folder of the backup is in dest. Anything else must be there itself.
func holdsSome(s *snapshot.Snapshot, dest, path string) (there bool, err error) {
	wanted, found := false, errors.New("found")
	look := func(path string) error {
		_, err := os.Lstat(placeIn(dest, s.Manifest, path))
		if wanted = true; err == nil {
			return found
		} else if errors.Is(err, fs.ErrNotExist) {
			return fs.SkipDir
		}
		return err
	}
	err = s.Walk(path, func(e *tree.Entry) error {
		_, name := tree.Split(e.Path)
		switch {
		case e.Path == path && e.Kind == tree.Dir:
			return nil
		case e.Path != path && isSystemFolder(name):
			return fs.SkipDir
		}
		return look(e.Path)
	})
	switch {
	case errors.Is(err, found):
		return true, nil
	case vault.KindOf(err) == vault.NotFound && !s.Gone():
		return true, nil // a mount of which the backup has nothing
	case err == nil && !wanted:
		_, err = os.Lstat(placeIn(dest, s.Manifest, path))
		return err == nil, nil
	}
	return false, err
}
