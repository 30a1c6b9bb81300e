package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The files of the work folder, beside each data file's Progress.
const (
	// ownerFile has the archive's ID, and chosenFile exists once all of its backups are held.
	ownerFile, chosenFile = "archive", "chosen"
	lockFile, sortFile    = "lock", "sort"
	sortNodesFile         = "sort-nodes"
)

// Writer fills a folder with one archive. The steps are Note and Add for each backup, then Copy, Finish and Tidy.
// Until Finish the data files are of no use even with the key, since only the catalogs have the keys of the trees' roots.
type Writer struct {
	// Chunks returns what reads a backup's chunks from the cluster.
	Chunks func(vault.BackupID) *fetch.Reader
	// Secret authenticates the notes by which a writing resumes.
	Secret []byte
	// Progress, if set, gets the plain bytes that have been copied. It is called from one goroutine at a time.
	Progress func(done uint64)
	// Index needs its buckets and holds before Copy ends.
	Index Index

	dir            string
	firstFileBytes int
	id             []byte
	recipient      *Recipient
	lock           *flock.Flock
	walker         walker
	sorter, nodes  sorter
	catalog        Catalog
	pending        int    // the bytes of that
	copied         uint64 // as Progress has it
}

// NewWriter begins or resumes the archive with an ID. Close it.
func NewWriter(dir string, id []byte, recipient *Recipient) (*Writer, error) {
	w := &Writer{dir: dir, id: id, recipient: recipient, firstFileBytes: firstFileBytes}
	w.sorter, w.nodes = w.newSorter(sortFile), w.newSorter(sortNodesFile)
	if err := w.claim(); err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Writer) newSorter(name string) sorter {
	return sorter{limit: runWants, create: func() (*os.File, error) {
		return os.OpenFile(w.aside(name), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	}}
}

func (w *Writer) aside(name string) string { return filepath.Join(w.dir, workFolder, name) }

// note writes a small file of the work folder.
func (w *Writer) note(name string, content []byte) error {
	file, err := os.OpenFile(w.aside(name+".new"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return folder.Replace(folder.OS{}, file, file.Name(), w.aside(name), content)
}

// HasChosen reports whether an earlier try came as far as Copy. The backups that have the archive's hold are then all of them.
func (w *Writer) HasChosen() bool {
	_, err := os.Stat(w.aside(chosenFile))
	return err == nil
}

// IsFinished reports whether an earlier try came to the end of Finish.
func (w *Writer) IsFinished() (bool, error) {
	_, err := os.Stat(filepath.Join(w.dir, indexNames[len(indexNames)-1]))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Note finds the chunks of a backup. It may be called for several at once.
func (w *Writer) Note(ctx context.Context, backup vault.BackupID, root vault.Pointer, fetch tree.Fetch) error {
	return w.walker.walk(ctx, []vault.Pointer{root}, fetch, func(pointers []vault.Pointer, areNodes bool) error {
		if err := w.sorter.add(pointers, backup); err != nil || !areNodes {
			return err
		}
		return w.nodes.add(pointers, backup)
	}, 0)
}

// Add lists a backup that has been noted.
func (w *Writer) Add(entry *Entry) error {
	w.catalog.Entries = append(w.catalog.Entries, entry)
	if w.pending += entry.SizeVT(); w.pending < catalogBytes {
		return nil
	}
	return w.endCatalog()
}

func (w *Writer) endCatalog() error {
	if len(w.catalog.Entries) == 0 {
		return nil
	}
	raw, err := w.catalog.MarshalVT()
	if err != nil {
		return err
	}
	for _, name := range catalogNames(len(w.Index.Catalogs)) {
		if err := w.recipient.sealMessage(w.aside(name+".new"), w.aside(name), raw); err != nil {
			return err
		}
	}
	digest := sha256.Sum256(raw)
	w.Index.Catalogs, w.catalog.Entries, w.pending = append(w.Index.Catalogs, &CatalogFile{Digest: digest[:]}), nil, 0
	return nil
}

// Copy writes the data files, and returns the index that the sites are to sign, and its digest.
func (w *Writer) Copy(ctx context.Context) (index, digest []byte, err error) {
	if err := errors.Join(w.endCatalog(), w.note(chosenFile, nil)); err != nil {
		return nil, nil, err
	}
	w.walker = walker{}
	if w.Index.Data, err = w.writeData(ctx, &w.sorter, dataName); err != nil {
		return nil, nil, err
	}
	w.sorter.close()
	if w.Index.Trees, err = w.writeData(ctx, &w.nodes, treesName); err != nil {
		return nil, nil, err
	}
	w.nodes.close()
	if index, err = w.Index.MarshalVT(); len(index) >= maxMessageBytes-1<<20 {
		return nil, nil, vault.Errorf(vault.Failed, "the archive's index is too large: choose fewer sources")
	}
	sum := sha256.Sum256(index)
	return index, sum[:], err
}

// Finish gives the catalogs their names, and then the index.
func (w *Writer) Finish(index []byte, seal *api.ArchiveSeal) error {
	raw, err := (&SignedIndex{Index: index, Seal: seal}).MarshalVT()
	if err != nil {
		return err
	}
	if err := w.removeSurplus(&w.Index); err != nil {
		return err
	}
	for n := range w.Index.Catalogs {
		for _, name := range catalogNames(n) {
			if err := os.Rename(w.aside(name), filepath.Join(w.dir, name)); err != nil {
				return err
			}
		}
	}
	if err := folder.Sync(folder.OS{}, w.dir); err != nil {
		return err
	}
	for _, name := range indexNames {
		if err := w.recipient.sealMessage(w.aside(name), filepath.Join(w.dir, name), raw); err != nil {
			return err
		}
	}
	return folder.Sync(folder.OS{}, w.dir)
}

// removeSurplus removes the indexes and catalogs of an earlier try, and the files of chunks that an index lacks.
func (w *Writer) removeSurplus(keep *Index) error {
	entries, err := os.ReadDir(w.dir)
	for _, e := range entries {
		var n int
		name := e.Name()
		_, _ = fmt.Sscanf(name, "catalog-%d", &n) // any other name leaves it as it is
		_, _ = fmt.Sscanf(name, "data-%d", &n)
		_, _ = fmt.Sscanf(name, "trees-%d", &n)
		catalogs := catalogNames(n - 1)
		isUnlisted := name == dataName(n-1) && n > len(keep.Data) || name == treesName(n-1) && n > len(keep.Trees)
		if slices.Contains(append(catalogs[:], indexNames[:]...), name) || isUnlisted {
			err = errors.Join(err, os.Remove(filepath.Join(w.dir, name)))
		}
	}
	return err
}

// Discard removes all that has been written, for an archive that has been retired meanwhile.
func (w *Writer) Discard() error {
	if err := w.removeSurplus(new(Index)); err != nil {
		return err
	}
	return w.Tidy()
}

// Close leaves the folder for a later try to resume in.
func (w *Writer) Close() {
	w.sorter.close()
	w.nodes.close()
	_ = w.lock.Close() // the process's end would do as well
}
