package cache

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestManyWritersStayNearTheBoundAndNeverMixValues(t *testing.T) {
	folder := Folder{Path: filepath.Join(t.TempDir(), "not", "yet"), Bytes: 4 << 20}
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for i := range 1000 {
				key := sha256.Sum256(fmt.Append(nil, i))
				value := bytes.Repeat(key[:], 512)
				if got := folder.Get(key); got != nil {
					assert.Equal(t, value, got)
				}
				folder.Put(key, value)
			}
		})
	}
	writers.Wait()
	files, err := filepath.Glob(filepath.Join(folder.Path, "*", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, files)
	require.LessOrEqual(t, int64(len(files))*(16<<10), folder.Bytes)
}

func TestALostOrUnusableFolderIsOnlyAMiss(t *testing.T) {
	folder, key := Folder{Path: filepath.Join(t.TempDir(), "cache"), Bytes: DefaultBytes}, [32]byte{1}
	folder.Put(key, []byte("value"))
	require.Equal(t, []byte("value"), folder.Get(key))
	require.NoError(t, os.RemoveAll(folder.Path))
	require.NoError(t, os.WriteFile(folder.Path, nil, 0o600))
	folder.Put(key, []byte("value"))
	require.Nil(t, folder.Get(key))
}

func TestAScratchFileLeavesNothingAndNeverFillsTheDisk(t *testing.T) {
	folder := Folder{Path: t.TempDir()}
	_, err := folder.Scratch(1 << 60)
	require.Error(t, err)
	file, err := folder.Scratch(1)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	left, err := os.ReadDir(folder.Path)
	require.NoError(t, err)
	require.Empty(t, left)
}
