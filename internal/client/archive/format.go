// Package archive writes and reads the folders that hold backups outside any cluster. See docs/formats/archive.md.
//
// Every byte that it serves has matched a digest which leads, through the index, to both sites' signatures. No file is
// changed once it has its name, and the index gets its name last. Memory does not grow with the data.
package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

const (
	// formatVersion is the first byte of an index and of a catalog.
	formatVersion = 1
	// workFolder holds what an unfinished writing needs to resume.
	workFolder = "unfinished"

	// catalogBytes is the size at which a catalog takes no further backup.
	catalogBytes = 2 << 20
	// maxMessageBytes bounds an index or a catalog.
	maxMessageBytes = 96 << 20
	// maxDataFiles keeps the index within that. They hold about 500 TiB.
	maxDataFiles = 1 << 19
	// maxFileChunks bounds the chunks of a data file.
	maxFileChunks = 64 << 10
)

// All backups need the index, and many need a catalog, so each of those is written twice.
var indexNames = [2]string{"index.age", "index-copy.age"}

func catalogNames(n int) [2]string {
	return [2]string{fmt.Sprintf("catalog-%06d.age", n+1), fmt.Sprintf("catalog-%06d-copy.age", n+1)}
}

func dataName(n int) string { return fmt.Sprintf("data-%06d.age", n+1) }

// One node of a tree may lead to all of a backup's files, so the nodes are among the data and in these files too.
func treesName(n int) string { return fmt.Sprintf("trees-%06d.age", n+1) }

// naming is dataName or treesName.
type naming func(n int) string

// Recipient is the public key that an archive is sealed to.
type Recipient struct {
	key age.Recipient
	// Fingerprint is what an approval shows of it.
	Fingerprint string
}

// Key is the private key that opens an archive.
type Key struct{ identities []age.Identity }

// maxKeyBytes bounds the file of a key.
const maxKeyBytes = 64 << 10

// GenerateKey writes a new private key to path, and its public key beside it. It replaces no file.
func GenerateKey(path string) (*Recipient, error) {
	identity, err := age.GenerateHybridIdentity() // post-quantum, since a tape may be kept for decades
	if err != nil {
		return nil, err
	}
	public := identity.Recipient()
	if err := createKeyFile(folder.CreatePrivate, path, fmt.Sprintf("# public key: %s\n%s\n", public, identity)); err != nil {
		return nil, err
	}
	if err := createKeyFile(createPublic, path+".pub", public.String()+"\n"); err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return &Recipient{public, api.Fingerprint([]byte(public.String()))}, folder.Sync(folder.OS{}, filepath.Dir(path))
}

func createPublic(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

func createKeyFile(create func(string) (*os.File, error), path, text string) error {
	file, err := create(path)
	if err != nil {
		return vault.Errorf(vault.Failed, "write a new key: %v", err)
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Sync(), file.Close())
}

// readKeyFile returns the lines of a key's file without its comments, however an editor or a safe has kept it.
func readKeyFile(path string) (lines []string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, vault.Errorf(vault.Failed, "read the key: %v", err)
	}
	defer file.Close()
	text, err := config.ReadText(io.LimitReader(file, maxKeyBytes))
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "#") {
			lines = append(lines, line)
		}
	}
	return lines, err
}

func isPrivateKey(line string) bool { return strings.Contains(line, "AGE-SECRET-KEY-") }

// ReadRecipient reads a file with one of age's public keys.
func ReadRecipient(path string) (*Recipient, error) {
	lines, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(lines, isPrivateKey) {
		return nil, vault.Errorf(vault.Invalid, "%s is a private key, which should not be near the cluster: give the .pub file", path)
	}
	if len(lines) == 1 {
		//nolint:staticcheck // a hospital may have such a key already
		if key, err := age.ParseX25519Recipient(lines[0]); err == nil {
			return &Recipient{key, api.Fingerprint([]byte(key.String()))}, nil
		}
		if key, err := age.ParseHybridRecipient(lines[0]); err == nil {
			return &Recipient{key, api.Fingerprint([]byte(key.String()))}, nil
		}
	}
	return nil, vault.Errorf(vault.Invalid, `%s does not hold one public key, such as "lockvault archive keygen" writes`, path)
}

// ReadKey reads a file of age's private keys.
func ReadKey(path string) (*Key, error) {
	lines, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	identities, err := age.ParseIdentities(strings.NewReader(strings.Join(lines, "\n")))
	if err != nil && slices.ContainsFunc(lines, isPrivateKey) { // age's own words could quote some of the key
		return nil, vault.Errorf(vault.Failed,
			"the private key in %s is mistyped or cut short, or has text beside it that is no # comment", path)
	} else if err != nil {
		return nil, vault.Errorf(vault.Failed, `%s holds no private key, such as "lockvault archive keygen" writes`, path)
	}
	return &Key{identities}, nil
}

// sealFile writes a file aside, and gives it its name once it is whole and synced. The caller syncs the folder.
func (r *Recipient) sealFile(aside, path string, fill func(io.Writer) error) (size int64, _ error) {
	file, err := os.OpenFile(aside, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	sealed, err := age.Encrypt(file, r.key)
	if err != nil {
		return 0, err
	}
	if err := fill(sealed); err != nil {
		return 0, err
	}
	if err := sealed.Close(); err != nil {
		return 0, err
	}
	size, err = file.Seek(0, io.SeekCurrent)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	return size, os.Rename(aside, path)
}

// sealMessage writes an index or a catalog.
func (r *Recipient) sealMessage(aside, path string, message []byte) error {
	_, err := r.sealFile(aside, path, func(w io.Writer) error {
		_, err := io.Copy(w, io.MultiReader(bytes.NewReader([]byte{formatVersion}), bytes.NewReader(message)))
		return err
	})
	return err
}

// openMessage reads an index or a catalog.
func (k *Key) openMessage(dir, name string) ([]byte, error) {
	file, err := os.Open(filepath.Join(dir, name))
	if err != nil {
		return nil, damaged(name, err)
	}
	defer file.Close()
	opened, err := age.Decrypt(file, k.identities...)
	if err != nil {
		return nil, damaged(name, err)
	}
	plain, err := io.ReadAll(io.LimitReader(opened, maxMessageBytes+1))
	switch {
	case err != nil:
		return nil, damaged(name, err)
	case len(plain) == 0 || len(plain) > maxMessageBytes || plain[0] != formatVersion:
		return nil, damaged(name, errors.New("it is another file under that name, or needs a newer release of Lockvault"))
	}
	return plain[1:], nil
}

var (
	errWrongKey = errors.New("is not sealed to this key")
	errSwapped  = errors.New("it is not the file that the index names")
)

// damaged says in plain words why one of an archive's files cannot be used.
func damaged(name string, err error) error {
	var noMatch *age.NoIdentityMatchError
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return vault.Errorf(vault.Damaged, "the archive's file %s is missing", name)
	case errors.As(err, &noMatch):
		return vault.Errorf(vault.Damaged, "the archive's file %s %w", name, errWrongKey)
	case errors.As(err, new(*fs.PathError)):
		return vault.Errorf(vault.Damaged, "the archive's file %s cannot be read: %v", name, err)
	}
	return vault.Errorf(vault.Damaged, "the archive's file %s is damaged: %v", name, err)
}
