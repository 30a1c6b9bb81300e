package client

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
)

// checkFolderMarker refuses to restore an S3 key such as "dir/" over the folder that it stands for.
// Its backup holds a file of that name, which would replace the folder and all that is in it.
func checkFolderMarker(key []byte, dest string) error {
	if !bytes.HasSuffix(key, []byte("/")) {
		return nil
	}
	path := filepath.Join(dest, filepath.FromSlash(objects.PathOf(key)))
	if found, err := os.Lstat(path); err == nil && found.IsDir() {
		return vault.Errorf(Failed, "the S3 key %q marks a folder, and would replace %s with a file: restore it elsewhere", key, path)
	}
	return nil
}
