//go:build linux

package restore_test

import (
	"bytes"
	"fmt"
	"os"
	"os/user"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestAFailedReadIsNotTakenForABackupWithoutAccounts(t *testing.T) {
	root, err := user.LookupId("0")
	require.NoError(t, err)
	g := newGateways(t)
	g.madeOf("").AclAccounts = []*api.Account{{Id: 77, Name: []byte("ana")}}
	record := g.file("a", nil)
	record.User, record.UID = root.Username, 54321
	record.Xattrs = []tree.Xattr{{Name: tree.AccessACL, Value: "\x02\x00\x00\x00\x02\x00\x06\x00\x4d\x00\x00\x00"}}
	entries := []tree.Entry{record, folder("etc", 0o755), g.file("etc/passwd", nil)}
	for i := range 40 { // these put the list of accounts in another part of the tree
		link := folder(fmt.Sprint("b", i), 0o777)
		link.Kind, link.Target = tree.Symlink, strings.Repeat(fmt.Sprint(i%10), 4000)
		entries = append(entries, link)
	}
	id := g.save(entries...)
	// eachRead fails one read after another, until the work needs no more.
	eachRead := func(work func()) {
		for nth, reads := int64(1), new(atomic.Int64); nth == 1 || reads.Load() >= nth-1; nth++ {
			counted, failing := new(atomic.Int64), nth
			reads = counted
			g.onCall(func(_ vault.Site, method string) error {
				if method == api.Read.Name && counted.Add(1) == failing {
					return vault.Errorf(vault.Failed, "a passing fault")
				}
				return nil
			})
			work()
		}
	}
	eachRead(func() {
		if result, err := g.client("").Restore(t.Context(), id, t.TempDir(), client.RestoreOptions{}); err == nil {
			require.Zero(t, result.Renumbered.Count)
		}
	})
	eachRead(func() {
		var out bytes.Buffer
		if g.client("").WriteTar(t.Context(), &out, id, client.ReadOptions{}, nil) == nil {
			require.Equal(t, "user:77:rw-\n", headersOf(t, &out)["./a"].PAXRecords["SCHILY.acl.access"])
		}
	})
}

func TestF126_AnAccountWhoseNameHadNoRoomGivesItsRightsToNobodyElse(t *testing.T) {
	if _, err := user.LookupId("1"); err != nil {
		t.Skip("no account has the number 1 here")
	}
	g := newGateways(t)
	const all = "\x06\x00\xff\xff\xff\xff"
	record := g.file("a", nil)
	record.Mode, record.Xattrs = 0o666, []tree.Xattr{{
		Name: tree.AccessACL, Value: "\x02\x00\x00\x00\x01\x00" + all + "\x02\x00\x06\x00\x01\x00\x00\x00\x04\x00" + all + "\x10\x00" + all + "\x20\x00" + all,
	}}
	for strangers, accounts := range [][]*api.Account{nil, {{Id: api.MoreAccounts}}} {
		g.madeOf("/srv").AclAccounts = accounts
		result, err := g.client("").Restore(t.Context(), g.save(record), t.TempDir(), client.RestoreOptions{})
		if result.Attributes.Count > 0 {
			t.Skip("no ACLs here")
		}
		require.Equal(t, strangers > 0 && os.Geteuid() == 0, err != nil, err)
		require.EqualValues(t, strangers, result.Strangers.Count)
	}
}

func TestF133_AnArchiveOfAWholeSystemGivesOwnersByNumber(t *testing.T) {
	g := newGateways(t)
	record := g.file("a", nil)
	record.User, record.Group, record.UID = "records-user", "records-group", 4001
	for id, named := range map[vault.BackupID]bool{g.save(record): true, g.save(record, folder("etc", 0o755), g.file("etc/passwd", nil)): false} {
		var archive bytes.Buffer
		require.NoError(t, g.client("").WriteTar(t.Context(), &archive, id, client.ReadOptions{}, nil))
		require.Equal(t, named, strings.Contains(archive.String(), "records-"))
	}
}
