package archive

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A writer replaces and removes files, so it takes a folder only if that is empty, or if its owner's file names the
// very archive that is being written. That file is the first to be written, and the last to be removed.

// CheckFolder makes dir if need be, and refuses one that no writing could begin or resume in.
// It returns the ID of the archive that is unfinished there, or nil.
func CheckFolder(dir string) (owner []byte, _ error) {
	if err := folder.Make(folder.OS{}, dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	if owner, err = os.ReadFile(filepath.Join(dir, workFolder, ownerFile)); !errors.Is(err, fs.ErrNotExist) {
		return owner, err
	}
	for _, e := range entries {
		if e.Name() != tree.LostAndFound && e.Name() != workFolder {
			return nil, vault.Errorf(vault.Failed,
				"%s is not empty, and holds no unfinished archive: each archive needs a folder of its own", dir)
		}
	}
	return nil, nil
}

// ErrOthersFolder refuses the folder of another archive.
func ErrOthersFolder(dir string) error {
	return vault.Errorf(vault.Failed, "%s holds another archive: each needs a folder of its own", dir)
}

// claim locks the folder, and makes it this archive's.
func (w *Writer) claim() error {
	if _, err := CheckFolder(w.dir); err != nil { // so that a finished archive gets no work folder
		return err
	}
	if err := folder.Make(folder.OS{}, w.aside("")); err != nil {
		return err
	}
	w.lock = flock.New(w.aside(lockFile))
	if locked, err := w.lock.TryLock(); err == nil && !locked { // some file systems for tapes and shares have no locks
		return vault.Errorf(vault.Failed, "another command is writing to %s", w.dir)
	}
	owner, err := CheckFolder(w.dir)
	switch {
	case err != nil:
	case owner == nil:
		err = w.note(ownerFile, w.id)
	case !bytes.Equal(owner, w.id):
		err = ErrOthersFolder(w.dir)
	}
	if err != nil {
		w.Close()
	}
	return err
}

// Tidy removes the work folder, once the cluster knows that the archive is written.
func (w *Writer) Tidy() error {
	w.Close()
	entries, err := os.ReadDir(w.aside(""))
	for _, e := range entries {
		if e.Name() != ownerFile {
			err = errors.Join(err, os.RemoveAll(w.aside(e.Name())))
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(w.aside("")), folder.Sync(folder.OS{}, w.dir))
}
