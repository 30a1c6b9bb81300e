package install

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestNewHardwareMayNotUseTheFolderOfANodeThatStays(t *testing.T) {
	m := &site.Map{
		Sites: []*site.SiteInfo{{Name: "east"}, {Name: "west"}},
		Nodes: []*site.Node{{Id: 1, Name: "east-0", Address: "a.example.org:7400"}},
	}
	installed := map[string]config.Installation{"east-0": {DataDir: "/srv/1/vault"}}
	add := func(host, dir string, staying []*site.Node) error {
		file := filepath.Join(t.TempDir(), "new.yaml")
		require.NoError(t, os.WriteFile(file, []byte("sites:\n  east:\n    - host: "+host+"\n      disks: ["+dir+"]\n"), 0o600))
		hardware, err := ReadHardware(file)
		require.NoError(t, err)
		_, err = hardware.Nodes(m, staying, installed)
		return err
	}
	for _, dir := range []string{"/srv/1/vault", "/srv/1/vault/", "/srv/1", "/srv/1/vault/inner"} {
		require.ErrorContains(t, add("a.example.org", dir, m.Nodes), "the folder of east-0", dir)
	}
	require.NoError(t, add("a.example.org", "/srv/1/vault2", m.Nodes))
	require.NoError(t, add("b.example.org", "/srv/1/vault", m.Nodes))
	require.NoError(t, add("a.example.org", "/srv/1/vault", nil), "a lost cell's replacement may take its place")
}
