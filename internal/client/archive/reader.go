package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
)

// Reader is an archive whose index has been checked against its seal. It is safe for concurrent use.
type Reader struct {
	Seal  *api.ArchiveSeal
	Index *Index
	// Cluster is the fingerprint of the authority whose nodes have signed.
	Cluster string

	dir     string
	key     *Key
	shelves shelves
}

// Open reads either copy of the index. Close the result.
func Open(dir string, key *Key) (*Reader, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, vault.Errorf(vault.Failed, "open the archive: %v", err)
	}
	var problems [len(indexNames)]error
	var found [len(indexNames)]*Reader
	for i, name := range indexNames {
		found[i], problems[i] = openIndex(dir, name, key)
	}
	r := found[0]
	if r == nil {
		r = found[1]
	} else if found[1] != nil && !bytes.Equal(r.Seal.Archive.Digest, found[1].Seal.Archive.Digest) && !r.fitsFolder() {
		r = found[1] // the first is another archive's
	}
	if r != nil {
		r.shelves = newShelves(dir, key, r.Index)
		return r, nil
	}
	if _, err := os.Stat(filepath.Join(dir, workFolder)); err == nil {
		return nil, vault.Errorf(vault.Failed, `the archive in %s is unfinished: repeat its "archive write"`, dir)
	}
	if errors.Is(problems[0], errWrongKey) && errors.Is(problems[1], errWrongKey) {
		return nil, vault.Errorf(vault.Failed, "this is the wrong key: the archive in %s is sealed to another", dir)
	}
	return nil, vault.Errorf(vault.Damaged, "%s holds no archive that can be read: %v; %v", dir, problems[0], problems[1])
}

func openIndex(dir, name string, key *Key) (_ *Reader, err error) {
	raw, err := key.openMessage(dir, name)
	if err != nil {
		return nil, err
	}
	r := &Reader{dir: dir, key: key}
	if err := r.parseIndex(raw); err != nil {
		return nil, damaged(name, err)
	}
	return r, nil
}

func (r *Reader) parseIndex(raw []byte) (err error) {
	signed := new(SignedIndex)
	if signed.UnmarshalVTUnsafe(raw) != nil || signed.Seal.GetArchive() == nil {
		return errors.New("it holds no index")
	}
	if digest := sha256.Sum256(signed.Index); !bytes.Equal(digest[:], signed.Seal.Archive.Digest) {
		return errors.New("its index is not the one that the sites signed")
	}
	if r.Cluster, err = receipt.VerifyArchive(signed.Seal); err != nil {
		return err
	}
	r.Seal, r.Index = signed.Seal, new(Index)
	if err := r.Index.UnmarshalVTUnsafe(signed.Index); err != nil {
		return err
	}
	return cmp.Or(checkListed(r.Index.Data), checkListed(r.Index.Trees))
}

func checkListed(files []*DataFile) error {
	var last []byte
	for _, f := range files {
		inOrder := bytes.Compare(last, f.GetFirst()) < 0 && bytes.Compare(f.GetFirst(), f.GetLast()) <= 0
		if !inOrder || len(f.First) != vault.RefSize || len(f.Last) != vault.RefSize || f.Chunks == 0 || f.Chunks > maxFileChunks {
			return errors.New("its list of data files is malformed")
		}
		last = f.Last
	}
	return nil
}

// fitsFolder reports whether the folder's first catalog is this index's.
func (r *Reader) fitsFolder() bool {
	if len(r.Index.Catalogs) == 0 {
		return false
	}
	_, err := r.catalog(0)
	return err == nil
}

// Close closes the files.
func (r *Reader) Close() { r.shelves.close() }

// catalog reads either copy of one.
func (r *Reader) catalog(n int) (*Catalog, error) {
	names := catalogNames(n)
	catalog, first := r.readCatalog(n, names[0])
	if first == nil {
		return catalog, nil
	}
	catalog, second := r.readCatalog(n, names[1])
	if second != nil {
		return nil, vault.Errorf(vault.Damaged, "some of the backups cannot be listed: %v; %v", first, second)
	}
	return catalog, nil
}

func (r *Reader) readCatalog(n int, name string) (*Catalog, error) {
	raw, err := r.key.openMessage(r.dir, name)
	if err != nil {
		return nil, err
	}
	if digest := sha256.Sum256(raw); !bytes.Equal(digest[:], r.Index.Catalogs[n].GetDigest()) {
		return nil, damaged(name, errSwapped)
	}
	catalog := new(Catalog)
	if err := catalog.UnmarshalVT(raw); err != nil {
		return nil, damaged(name, err)
	}
	for _, e := range catalog.Entries {
		if len(e.GetPast().GetOrigin()) != len(vault.BackupID{}) || e.Manifest == nil {
			return nil, damaged(name, errors.New("it lists a backup without an ID or a manifest"))
		}
	}
	return catalog, nil
}

// Entries yields the backups. A lost catalog gives an error, and the others still follow.
func (r *Reader) Entries() iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		for n := range r.Index.Catalogs {
			catalog, err := r.catalog(n)
			if err != nil && !yield(nil, err) {
				return
			}
			for _, e := range catalog.GetEntries() {
				if !yield(e, nil) {
					return
				}
			}
		}
	}
}

// Find returns the one backup whose printed ID starts so.
func (r *Reader) Find(prefix string) (found *Entry, lost error) {
	for e, err := range r.Entries() {
		switch {
		case err != nil:
			lost = err
		case !strings.HasPrefix(e.ID().String(), prefix):
		case found != nil:
			return nil, vault.Errorf(vault.Invalid, "the IDs of several of the archive's backups start with %q", prefix)
		case e.ID().String() == prefix:
			return e, nil
		default:
			found = e
		}
	}
	if lost == nil && found == nil {
		return nil, vault.Errorf(vault.NotFound, "the archive has no backup %q", prefix)
	}
	return found, lost // the lost ones may start so too
}

// ID returns the one that the backup had in the cluster that wrote the archive.
func (e *Entry) ID() vault.BackupID { return vault.BackupID(e.Past.Origin) }

// Listing returns the backup as that cluster listed it.
func (e *Entry) Listing() *api.Backup {
	p := e.Past
	b := &api.Backup{
		Id: p.Origin, Source: p.Source, LogicalBytes: e.LogicalBytes, Files: e.Files, Incomplete: p.Incomplete, Created: p.Created,
		LockedUntil: p.LockedUntil, KeepUntil: p.KeepUntil, Holds: p.Holds, ShrunkFrom: p.ShrunkFrom.GetLogicalBytes(), Timing: p.Timing,
		Clashes: p.Clashes, Churn: p.Churn, Independent: p.Independent || p.OpenEnded || p.Once, Job: e.Job, Place: p.Place,
		DeleteMarker: e.Manifest.Object.GetDeleteMarker(), Doubtful: p.Doubtful && !p.Churn.GetUnusual(),
	}
	if p.OpenEnded {
		b.KeepUntil = 0
	}
	return b
}

// Snapshot opens one of the backups.
func (r *Reader) Snapshot(ctx context.Context, e *Entry) (*snapshot.Snapshot, error) {
	return snapshot.OpenShelved(ctx, e.Listing(), e.Manifest, r.shelves)
}
