// Package summed keeps small files that are replaced whole, and end with the SHA-256 of all before it.
// They are copies of what other nodes have too, so one that is damaged counts as missing.
package summed

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
)

// Read returns a file without its hash, or nil if it is missing, damaged or longer than limit.
func Read(disk vfs.FS, dir, name string, limit int64) ([]byte, error) {
	path := disk.PathJoin(dir, name)
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	raw, err := io.ReadAll(io.LimitReader(file, limit))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	body := raw[:max(len(raw)-sha256.Size, 0)]
	if sum := sha256.Sum256(body); len(body) == 0 || !bytes.Equal(sum[:], raw[len(body):]) {
		return nil, nil
	}
	return body, nil
}

// Write makes the folder if need be, and returns once the file is on disk.
func Write(disk vfs.FS, dir, name string, body []byte) error {
	if err := folder.Make(disk, dir); err != nil {
		return err
	}
	path, sum := disk.PathJoin(dir, name), sha256.Sum256(body)
	file, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return folder.Replace(disk, file, path+".new", path, append(slices.Clip(body), sum[:]...))
}
