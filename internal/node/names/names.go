// Package names finds a source's streams by their names, and tells whether they hold the same bytes.
//
// A search says that there is no such stream only after it has ruled out every backup of the source. The catalog's
// index rules out nearly all, and the rest have their manifests opened. Nothing that is learnt here is logged.
package names

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// A search reads this many keys at once: few at first, since it mostly wants the newest backup.
const firstKeys, mostKeys = 4, 4096

// Finder is one node's.
type Finder struct {
	keys   *keys.Service
	chunks tree.Fetch
	tags   *tagCache
}

// NewFinder returns a Finder that reads trees with chunks.
func NewFinder(keys *keys.Service, chunks tree.Fetch) *Finder {
	return &Finder{keys: keys, chunks: chunks, tags: newTagCache()}
}

// Query says which backups a search is for.
type Query struct {
	Source string
	Name   []byte
	// CommittedOnly leaves out the backups that this site has parked. Otherwise those count as the newest.
	CommittedOnly bool
	// Admits, if set, says which backups count.
	Admits func(*catalog.Backup) bool
}

// Stream is a backup of the name that was searched for.
type Stream struct {
	*catalog.Backup
	Manifest *api.Manifest
}

// candidate is a backup whose manifest is being read, unless it is leaving.
type candidate struct {
	*catalog.Backup
	reading keys.Reading
}

// Find yields the backups of a name, newest first. It ends with an error at one that it can neither open nor rule out.
func (f *Finder) Find(ctx context.Context, state rsm.Reader, q Query) iter.Seq2[Stream, error] {
	return func(yield func(Stream, error) bool) {
		hash, old := f.keys.NameHash(q.Source, q.Name), f.searchTags(q.Name)
		if err := f.checkNoneHeldBack(ctx, state, q, hash); err != nil {
			yield(Stream{}, err)
			return
		}
		ids := catalog.MaybeNamed(state, q.Source, hash)
		if !q.CommittedOnly {
			ids = append(ids, catalog.ParkedMaybeNamed(state, q.Source, hash)...)
		}
		for most := firstKeys; len(ids) > 0; most = min(2*most, mostKeys) {
			var batch []candidate
			for ; len(ids) > 0 && len(batch) < most; ids = ids[:len(ids)-1] {
				id := ids[len(ids)-1]
				if old.rulesOut(id) {
					continue
				}
				b := catalog.GetShown(state, id)
				if !q.CommittedOnly {
					b = cmp.Or(catalog.ShownParked(state, id), b)
				}
				fits := b.Indexed && hash.Fits(b) || !b.Indexed && old.fits(b)
				if fits && (q.Admits == nil || q.Admits(b)) {
					batch = append(batch, f.startRead(b))
				}
			}
			for _, c := range batch {
				manifest, err := c.manifest(ctx)
				if err != nil {
					yield(Stream{}, err)
					return
				}
				old.learn(c.Backup, manifest)
				if bytes.Equal(keys.NameOf(manifest), q.Name) && !yield(Stream{c.Backup, manifest}, nil) {
					return
				}
			}
		}
	}
}

// checkNoneHeldBack fails if the last guard holds back a backup of the name (R13). That is not served, but it still exists.
func (f *Finder) checkNoneHeldBack(ctx context.Context, state rsm.Reader, q Query, hash catalog.NameHash) error {
	for _, id := range slices.Collect(catalog.HeldBack(state)) {
		b := catalog.Kept(state, id)
		if b.GetSource() != q.Source || b.Indexed && !hash.Fits(b) {
			continue
		}
		manifest, err := f.startRead(b).manifest(ctx)
		if err != nil {
			return err
		}
		if bytes.Equal(keys.NameOf(manifest), q.Name) {
			return vault.Errorf(vault.Unavailable, "backup %s has that name, and is held back: see lockvault reinstate --help", id)
		}
	}
	return nil
}

func (f *Finder) startRead(b *catalog.Backup) candidate {
	if b.Leaving() {
		return candidate{Backup: b}
	}
	return candidate{b, f.keys.StartRead(b)}
}

func errLeaving(row *catalog.Backup) error {
	return vault.Errorf(vault.Unavailable,
		"backup %s may be the one of that name: this site has removed it, and has yet to hear that the other has", row.ID())
}

func (c candidate) manifest(ctx context.Context) (*api.Manifest, error) {
	if c.Leaving() {
		return nil, errLeaving(c.Backup)
	}
	manifest, err := c.reading.Manifest(ctx)
	switch {
	case err == nil:
		return manifest, nil
	case vault.KindOf(err) == vault.Damaged:
		return nil, vault.Errorf(vault.Damaged, "backup %s may be the one of that name: %v", c.ID(), err)
	}
	// It may have been erased meanwhile, which the next try will see.
	return nil, vault.Errorf(vault.Unavailable, "read the name of backup %s: %v", c.ID(), err)
}

// file returns a stream's entry, or nil if a redaction has taken it out.
func (f *Finder) file(ctx context.Context, manifest *api.Manifest) (*tree.Entry, error) {
	root, err := vault.ParsePointer(manifest.Root)
	if err != nil {
		return nil, err
	}
	file, err := tree.NewReader(ctx, root, f.chunks).Lookup(string(keys.NameOf(manifest)))
	if vault.KindOf(err) == vault.NotFound {
		return nil, nil
	}
	return file, err
}

// Holds reports whether a stream has the bytes that are saved under its name.
func (f *Finder) Holds(ctx context.Context, manifest *api.Manifest, saved Saved) (bool, error) {
	own, err := f.fingerprint(ctx, manifest)
	if err != nil {
		return false, err
	}
	return f.matches(ctx, manifest, own, saved)
}

// FingerprintFor returns the fingerprint by which another cell is to judge its stream. That is the stream's own, if an image
// has the same bytes in other chunks. The manifest may be nil.
func (f *Finder) FingerprintFor(ctx context.Context, stream *api.Manifest, saved Saved) ([]byte, error) {
	if stream == nil || saved.manifest.GetImage() == nil {
		return saved.Fingerprint, nil
	}
	if same, err := f.Holds(ctx, stream, saved); err != nil || !same {
		return saved.Fingerprint, err
	}
	return f.fingerprint(ctx, stream)
}

// matches reads data only if either is an image, which may be cut in other places, and has holes for zeros.
func (f *Finder) matches(ctx context.Context, manifest *api.Manifest, fingerprint []byte, saved Saved) (bool, error) {
	if same := bytes.Equal(fingerprint, saved.Fingerprint); same || saved.manifest == nil || cmp.Or(manifest.Image, saved.manifest.Image) == nil {
		return same, nil
	}
	a, err := f.file(ctx, manifest)
	b, otherErr := f.file(ctx, saved.manifest)
	if err := cmp.Or(err, otherErr); err != nil || a == nil || a.Size != b.Size {
		return false, err
	}
	return tree.SameBytes(ctx, f.stored(a), f.stored(b))
}

func (f *Finder) stored(file *tree.Entry) tree.Stored {
	return tree.Stored{Content: file.Content, Nodes: f.chunks, Chunk: func(ctx context.Context, dst []byte, p *vault.Pointer) ([]byte, error) {
		plain, err := f.chunks(ctx, []vault.Pointer{*p})
		if err != nil {
			return nil, err
		}
		return append(dst, plain[0]...), nil
	}}
}

// fingerprint returns a digest that two streams share only if they hold the same bytes, or nil if a redaction has taken
// the stream out. It reads only the tree: a cluster's clients all cut the same bytes into the same chunks.
func (f *Finder) fingerprint(ctx context.Context, manifest *api.Manifest) ([]byte, error) {
	file, err := f.file(ctx, manifest)
	if file == nil {
		return nil, err
	}
	digest := sha256.New()
	for x, err := range file.Content.Chunks(ctx, f.chunks) {
		if err != nil {
			return nil, err
		}
		key := x.ChunkKey()
		digest.Write(binary.BigEndian.AppendUint64(key[:], uint64(x.Length)))
	}
	return digest.Sum(nil), nil
}

// Saved is all the backups of a name, which hold the same bytes.
type Saved struct {
	Backups     []*catalog.Backup // newest first
	Fingerprint []byte
	// manifest is that of the backup with the fingerprint. It is nil if another cell has that backup.
	manifest *api.Manifest
}

// Committed returns those of the backups that are not parked.
func (s Saved) Committed() []*catalog.Backup {
	return slices.DeleteFunc(slices.Clone(s.Backups), func(b *catalog.Backup) bool { return b.Parking != nil })
}

// FindOnce is Find for a name that is to have one content. It fails as Locked if it has two.
func (f *Finder) FindOnce(ctx context.Context, state rsm.Reader, q Query) (saved Saved, _ error) {
	var leaving []*catalog.Backup
	living := q
	living.Admits = func(b *catalog.Backup) bool {
		admitted := q.Admits == nil || q.Admits(b)
		if admitted && b.Leaving() {
			leaving = append(leaving, b)
		}
		return admitted && !b.Leaving()
	}
	for stream, err := range f.Find(ctx, state, living) {
		if err == nil {
			err = f.addTo(ctx, &saved, stream)
		}
		if err != nil {
			return Saved{}, err
		}
	}
	for _, row := range leaving {
		if !slices.ContainsFunc(saved.Backups, func(b *catalog.Backup) bool { return cannotDiffer(b, row) }) {
			return Saved{}, errLeaving(row)
		}
	}
	return saved, nil
}

// cannotDiffer reports whether two backups have the same bytes if they have the same name, since both were saved once.
// A removal in doubt then changes no answer, although its name can no longer be read.
func cannotDiffer(a, b *catalog.Backup) bool {
	return a.Independent && b.Independent && !a.Clashes && !b.Clashes && a.Parking == nil
}

func (f *Finder) addTo(ctx context.Context, saved *Saved, stream Stream) error {
	fingerprint, err := f.fingerprint(ctx, stream.Manifest)
	same := true
	if err == nil && fingerprint != nil && saved.Fingerprint != nil {
		same, err = f.matches(ctx, stream.Manifest, fingerprint, *saved)
	}
	switch {
	case err != nil:
		return vault.Errorf(vault.KindOf(err), "backup %s has that name, and cannot be read: %v", stream.ID(), err)
	case !same:
		return api.TwoContents(stream.Id, saved.Backups[0].Id)
	case fingerprint != nil:
		*saved = Saved{append(saved.Backups, stream.Backup), fingerprint, stream.Manifest}
	}
	return nil
}
