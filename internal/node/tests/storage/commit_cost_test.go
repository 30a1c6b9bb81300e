package storage_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// copies is a folder of many files with few different contents.
type copies struct {
	infos    []client.FileInfo
	contents map[string]string
}

func (f *copies) ReadDir(string) ([]client.FileInfo, error) { return f.infos, nil }

func (f *copies) Open(path string) (io.ReaderAt, error) {
	return strings.NewReader(f.contents[path]), nil
}

func (f *copies) write(at int, content string) {
	info := &f.infos[at]
	info.Name, info.Mode, info.Size, info.ChangeTime = fmt.Sprintf("%06d", at), 0o644, int64(len(content)), info.ChangeTime.Add(time.Second)
	f.contents[info.Name] = content
}

func TestR2_ACommitReadsWhatChangedAndKeepsWhatCopiesShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		admin, f := c.Client(""), &copies{make([]client.FileInfo, 40_000), map[string]string{}}
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		cached := c.ClientWith(client.Options{Cache: &nodetest.MapCache{}, Network: &c.Network})
		for i := range f.infos {
			f.write(i, fmt.Sprint("content ", i%20_000))
		}
		backUp := func() (id client.BackupID, read uint64) {
			before, err := admin.Status(t.Context())
			require.NoError(t, err)
			saved, err := cached.Backup(t.Context(), client.FromFS(f), client.BackupOptions{Source: "server"})
			require.NoError(t, err)
			after, err := admin.Status(t.Context())
			require.NoError(t, err)
			for s := range after.Sites {
				read += after.Sites[s].ShardBytesRead - before.Sites[s].ShardBytesRead
			}
			return saved.ID, read
		}
		last, whole := backUp()
		// One copy goes, then its twin, and then it comes back.
		for _, change := range []func(){func() { f.write(7, "new") }, func() { f.write(20_007, "new") }, func() { f.write(9, "content 7") }} {
			change()
			id, read := backUp()
			require.Less(t, read, whole/3)
			_, err := admin.Erase(t.Context(), last)
			require.NoError(t, err)
			_, err = admin.GC(t.Context())
			require.NoError(t, err)
			require.Zero(t, c.Damaged(false), "the tree and the refset must agree")
			last = id
		}
	})
}
