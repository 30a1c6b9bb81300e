package archive

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
)

const (
	backupCount, chunksEach, chunkBytes = 3, 8, 32 << 10
	// testFileBytes gives each backup two data files of its own, and part of one or two more.
	testFileBytes = 3 * chunkBytes
)

// cluster stands for one. Its backups are each one file of chunks that no other has.
type cluster struct {
	codec   *chunk.Codec
	sealed  map[vault.Ref][]byte
	entries []*Entry
	files   map[vault.BackupID][]byte
	read    atomic.Int64
	// lost makes a chunk unreadable.
	lost vault.Ref

	trust *pki.Trust
	nodes [vault.Sites]*pki.Credential
}

func newCluster(t testing.TB, seed byte) *cluster {
	c := &cluster{codec: chunk.NewCodec([32]byte{seed}), sealed: map[vault.Ref][]byte{}, files: map[vault.BackupID][]byte{}}
	random := rand.NewChaCha8([32]byte{seed})
	for n := range backupCount {
		id, file := vault.NewBackupID(0, 0, int64(n+1), random.Uint64()), make([]byte, chunksEach*chunkBytes)
		_, _ = random.Read(file)
		entry := &tree.Entry{Path: "data", Kind: tree.File, Size: int64(len(file))}
		for plain := range slices.Chunk(file, chunkBytes) {
			entry.Content.Extents = append(entry.Content.Extents, tree.Extent{Pointer: c.store(plain), Length: chunkBytes})
		}
		builder := tree.NewBuilder(nil)
		require.NoError(t, errors.Join(builder.Add(tree.ImpliedFolder("")), builder.Add(entry)))
		raw, err := builder.Finish()
		require.NoError(t, err)
		root := c.store(raw)
		c.entries, c.files[id] = append(c.entries, &Entry{Past: &api.Past{Origin: id[:]}, Manifest: &api.Manifest{Root: root.Append(nil)}}), file
	}
	var err error
	c.trust, err = pki.NewTrust([]byte{seed}, [32]byte{seed, 1}, [32]byte{seed, 2})
	require.NoError(t, err)
	authority, err := c.trust.Root([32]byte{seed, 1})
	require.NoError(t, err)
	for at := range vault.Site(vault.Sites) {
		c.nodes[at], err = authority.Issue(vault.Identity{Name: fmt.Sprint("node-", at), Roles: vault.RoleNode, Node: vault.NodeID(at + 1), Site: at})
		require.NoError(t, err)
	}
	return c
}

func (c *cluster) store(plain []byte) vault.Pointer {
	p := vault.Pointer{Ref: vault.Ref{Pack: vault.NewPackID(0, 1, 1), Slot: uint16(len(c.sealed))}, Key: c.codec.Key(plain), Size: uint32(len(plain))}
	c.sealed[p.Ref] = c.codec.Seal(nil, &p.Key, plain)
	return p
}

// Read implements fetch.Shelf.
func (c *cluster) Read(_ context.Context, refs []vault.Ref) (sealed [][]byte, lost []error, _ []*buf.Buffer) {
	c.read.Add(int64(len(refs)))
	for _, ref := range refs {
		if ref == c.lost {
			sealed, lost = append(sealed, nil), append(lost, vault.Errorf(vault.Damaged, "lost"))
		} else {
			sealed, lost = append(sealed, c.sealed[ref]), append(lost, nil)
		}
	}
	return sealed, lost, nil
}

func (c *cluster) write(t testing.TB, dir string, to *Recipient) error {
	id := bytes.Repeat([]byte{1}, api.ArchiveIDBytes)
	w, err := NewWriter(dir, id, to)
	require.NoError(t, err)
	defer w.Close()
	w.firstFileBytes, w.sorter.limit = testFileBytes, 7
	w.Chunks = func(vault.BackupID) *fetch.Reader { return &fetch.Reader{Shelf: c, Codec: c.codec} }
	for _, e := range slices.Concat(c.entries, c.entries[:1]) { // one is walked twice, as a shared tree may be
		s, err := snapshot.OpenShelved(t.Context(), e.Listing(), e.Manifest, c)
		require.NoError(t, err)
		root, nodes := s.Root()
		w.walker = walker{}
		require.NoError(t, w.Note(t.Context(), e.ID(), root, nodes))
	}
	for _, e := range c.entries {
		require.NoError(t, w.Add(e))
	}
	c.read.Store(0)
	index, digest, err := w.Copy(t.Context())
	if err != nil {
		return err
	}
	seal := &api.ArchiveSeal{Archive: &api.Archive{Name: "jan", Id: id, Digest: digest, Backups: backupCount}}
	for _, node := range c.nodes {
		seal.Signatures = append(seal.Signatures, receipt.SignArchive(node, seal.Archive))
	}
	seal.Authorities, err = c.trust.MarshalText()
	return errors.Join(err, w.Finish(index, seal), w.Tidy())
}

func newKeys(t testing.TB) (*Recipient, *Key) {
	path := filepath.Join(t.TempDir(), "vault.key")
	made, err := GenerateKey(path)
	require.NoError(t, err)
	recipient, err := ReadRecipient(path + ".pub")
	require.NoError(t, err)
	require.Equal(t, made.Fingerprint, recipient.Fingerprint)
	key, err := ReadKey(path)
	require.NoError(t, err)
	return recipient, key
}

// unreadable returns the backups that fail to restore. It fails the test at any wrong byte.
func (c *cluster) unreadable(t *testing.T, r *Reader) (failed []vault.BackupID) {
	for _, saved := range c.entries {
		e, err := r.Find(saved.ID().String())
		require.NoError(t, err)
		s, err := r.Snapshot(t.Context(), e)
		require.NoError(t, err)
		var got bytes.Buffer
		err = s.Stream(s.Entries(snapshot.Selection{""}, false), func(_ *tree.Entry, content io.Reader) error {
			_, err := got.ReadFrom(content)
			return err
		})
		s.Close()
		require.True(t, bytes.HasPrefix(c.files[e.ID()], got.Bytes()))
		if err != nil {
			require.ErrorIs(t, err, vault.Damaged)
			failed = append(failed, e.ID())
		} else {
			require.Equal(t, len(c.files[e.ID()]), got.Len())
		}
	}
	return failed
}

func TestR31_DamageIsNamedAndSparesTheOtherBackups(t *testing.T) {
	recipient, key := newKeys(t)
	c, sound, foreign := newCluster(t, 1), t.TempDir(), t.TempDir()
	require.NoError(t, c.write(t, sound, recipient))
	require.EqualValues(t, len(c.sealed)+backupCount, c.read.Load(), "each chunk is copied once, and each root twice")
	require.NoError(t, newCluster(t, 2).write(t, foreign, recipient))
	names, err := os.ReadDir(sound)
	require.NoError(t, err)

	harms := map[string]func(name string, raw []byte) []byte{
		"missing":           func(string, []byte) []byte { return nil },
		"emptied":           func(string, []byte) []byte { return []byte{} },
		"cut":               func(_ string, raw []byte) []byte { return raw[:len(raw)-1] },
		"grown":             func(_ string, raw []byte) []byte { return append(raw, 0) },
		"rotten at its top": func(_ string, raw []byte) []byte { raw[40] ^= 1; return raw },
		"rotten within":     func(_ string, raw []byte) []byte { raw[len(raw)*2/3] ^= 1; return raw },
		"rotten at its end": func(_ string, raw []byte) []byte { raw[len(raw)-1] ^= 1; return raw },
		"another archive's": func(name string, _ []byte) []byte { return read(t, foreign, name) },
		"another file": func(name string, _ []byte) []byte {
			return read(t, sound, map[bool]string{false: dataName(0), true: dataName(1)}[name == dataName(0)])
		},
		"forged by one who has the key": func(name string, _ []byte) []byte {
			plain := key.decrypted(t, sound, name)
			plain[20] ^= 1
			forged := filepath.Join(t.TempDir(), name)
			_, err := recipient.sealFile(forged+".new", forged, func(w io.Writer) error { _, err := w.Write(plain); return err })
			require.NoError(t, err)
			return read(t, filepath.Dir(forged), name)
		},
	}
	for how, harm := range harms {
		for _, entry := range names {
			name := entry.Name()
			path, was := filepath.Join(sound, name), read(t, sound, name)
			harmed := harm(name, bytes.Clone(was))
			require.NoError(t, os.Remove(path))
			if harmed != nil {
				require.NoError(t, os.WriteFile(path, harmed, 0o600))
			}
			r, err := Open(sound, key)
			require.NoError(t, err, "%s %s", name, how)
			found, err := r.Verify(t.Context(), nil)
			require.NoError(t, err)
			require.Len(t, found.Problems, 1, "%s %s", name, how)
			require.Contains(t, found.Problems[0], name, how)
			require.Equal(t, c.unreadable(t, r), found.Damaged, "%s %s", name, how)
			require.Less(t, len(found.Damaged), backupCount, "%s %s", name, how)
			hasFileData := name[0] == 'd' && name != dataName(len(r.Index.Data)-1) // the last has only a tree's root
			require.Equal(t, hasFileData, len(found.Damaged) > 0, "%s %s", name, how)
			r.Close()
			require.NoError(t, os.WriteFile(path, was, 0o600))
		}
	}
	_, otherKey := newKeys(t)
	_, err = Open(sound, otherKey)
	require.ErrorContains(t, err, "wrong key")
}

func read(t testing.TB, dir, name string) []byte {
	raw, err := os.ReadFile(filepath.Join(dir, name))
	require.NoError(t, err)
	return raw
}

func (k *Key) decrypted(t testing.TB, dir, name string) []byte {
	opened, err := age.Decrypt(bytes.NewReader(read(t, dir, name)), k.identities...)
	require.NoError(t, err)
	plain, err := io.ReadAll(opened)
	require.NoError(t, err)
	return plain
}

func TestR31_ASecondTryKeepsTheFilesThatAreWhole(t *testing.T) {
	recipient, key := newKeys(t)
	c, dir := newCluster(t, 1), t.TempDir()
	c.lost = vault.Ref{Pack: vault.NewPackID(0, 1, 1), Slot: uint16(len(c.sealed) - 2)}
	require.ErrorIs(t, c.write(t, dir, recipient), vault.Damaged)
	kept, keptChunks := map[string][]byte{}, 0
	for n := range 10 {
		if raw, err := os.ReadFile(filepath.Join(dir, workFolder, naming(dataName).ofProgress(n))); err == nil {
			noted := new(Progress)
			require.NoError(t, noted.UnmarshalVT(raw))
			kept[dataName(n)], keptChunks = read(t, dir, dataName(n)), keptChunks+int(noted.File.Chunks)
		}
	}
	require.NotEmpty(t, kept)

	c.lost = vault.Ref{}
	require.NoError(t, c.write(t, dir, recipient))
	require.GreaterOrEqual(t, keptChunks, 3*len(kept)-2, "only the last file has fewer than three")
	require.Equal(t, len(c.sealed)+backupCount-keptChunks, int(c.read.Load()))
	for name, was := range kept {
		require.Equal(t, was, read(t, dir, name))
	}
	r, err := Open(dir, key)
	require.NoError(t, err)
	defer r.Close()
	require.Empty(t, c.unreadable(t, r))
}

// This follows docs/formats/archive.md, and shares no code with the reader.
func TestTheFormatsPageIsEnoughToFindAChunk(t *testing.T) {
	recipient, key := newKeys(t)
	c, dir := newCluster(t, 1), t.TempDir()
	require.NoError(t, c.write(t, dir, recipient))
	signed, index, found := new(SignedIndex), new(Index), 0
	require.NoError(t, signed.UnmarshalVT(key.decrypted(t, dir, "index.age")[1:]))
	require.NoError(t, index.UnmarshalVT(signed.Index))
	a := signed.Seal.Archive
	statement := fmt.Sprintf("Lockvault archive 1\n%x\n%x\n0\n3\nfalse\n3:jan\n0:\n0:", a.Id, sha256.Sum256(signed.Index))
	require.True(t, ed25519.Verify(pki.PublicKey(c.nodes[1].Key), []byte(statement), signed.Seal.Signatures[1].Signature))
	for n, listed := range index.Data {
		plain := key.decrypted(t, dir, fmt.Sprintf("data-%06d.age", n+1))
		table := plain[len(plain)-54*int(listed.Chunks):]
		require.Equal(t, [32]byte(listed.Digest), sha256.Sum256(table))
		for row := range slices.Chunk(table, 54) {
			length := binary.BigEndian.Uint32(row[18:])
			require.Equal(t, c.sealed[vault.Ref{Pack: vault.PackID(row[:16]), Slot: binary.BigEndian.Uint16(row[16:])}], plain[:length])
			require.Equal(t, [32]byte(row[22:]), sha256.Sum256(plain[:length]))
			plain, found = plain[length:], found+1
		}
	}
	require.Len(t, c.sealed, found)
}

func TestKeysAreNeitherReplacedNorMixedUp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vault.key")
	_, err := GenerateKey(path)
	require.NoError(t, err)
	_, err = GenerateKey(path)
	require.ErrorContains(t, err, "exists")
	_, err = ReadRecipient(path)
	require.ErrorContains(t, err, "is a private key")
	_, err = ReadKey(path + ".pub")
	require.ErrorContains(t, err, "no private key")
}

func FuzzIndex(f *testing.F) {
	recipient, key := newKeys(f)
	dir := f.TempDir()
	require.NoError(f, newCluster(f, 1).write(f, dir, recipient))
	sound := key.decrypted(f, dir, indexNames[0])[1:]
	want := new(Reader)
	require.NoError(f, want.parseIndex(sound))
	f.Add(sound)
	f.Fuzz(func(t *testing.T, raw []byte) {
		if r := new(Reader); r.parseIndex(raw) == nil && r.Cluster == want.Cluster {
			require.Equal(t, want.Seal.Archive.Digest, r.Seal.Archive.Digest)
		}
	})
}
