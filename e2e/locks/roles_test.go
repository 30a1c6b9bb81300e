//go:build unix

package locks

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A role's letter in the tables below.
var roleLetters = map[string]vault.Roles{
	"s": vault.RoleSource, "r": vault.RoleRestore, "c": vault.RoleCompliance, "u": vault.RoleAuditor, "a": vault.RoleAdmin, "i": vault.RoleInvited,
}

// whoMayCall lists every call that is open to a client. All others are for nodes alone.
var whoMayCall = map[string]string{
	"upload.hello": "s", "upload.peek": "s", "upload.save": "s", "upload.promise": "s", "cell.count": "s",
	"upload.begin": "s", "upload.query": "s", "upload.put": "s", "upload.renew": "s", "upload.commit": "s", "upload.abort": "s",
	"restore.open": "sr", "restore.lease": "sr", "restore.read": "sr",
	"backup.list": "srcua", "backup.locks": "cua", "backup.lock": "c", "backup.hold": "c", "backup.release": "c", "backup.erase": "c", "backup.erasing": "c", "backup.reinstate": "c", "backup.admit": "c", "backup.redact": "c",
	"cell.twin-away": "ca", "hold.alone": "c", "backup.receipt": "cu", "audit.read": "cu",
	"case.open": "c", "case.export": "c", "case.change": "c", "case.search": "c", "case.list": "cua",
	"backup.find": "src", "backup.cases": "sr", "case.closings": "s", "source.hold": "c", "source.holds": "cua",
	"buckets.change": "s", "buckets.read": "s", "objects.change": "s", "objects.find": "sr", "objects.finish": "s", "objects.list": "sr",
	"approval.erasures": "c", "approval.grant": "c", "approval.list": "cua",
	"archive.write": "rca", "archive.hold": "rca", "archive.list": "rcua",
	"archive.import": "ca", "archive.adopt": "ca", "archive.retire": "ca", "archive.release": "ca", "backup.date": "ca",
	"s3keys.change": "a", "s3keys.list": "ua",
	"job.change": "a", "job.list": "ua", "agent.checkIn": "s", "agent.list": "rua",
	"policy.change": "a", "policy.preview": "cua", "quota.list": "srcua", "quota.set": "a", "quota.usage": "sua",
	"image.flag": "s", "image.flagged": "sr",
	"credential.issue": "a", "credential.revoke": "a", "credential.list": "ua", "credential.renew": "srcua", "credential.enrol": "i",
	"credential.register": "srcua", "credential.least-made": "srcua",
	"catalog.details": "sr", "catalog.stream": "sr", "rehearsal.record": "r",
	"cluster.reshape": "a", "tiebreaker.set": "a", "hearsay.credentials": "a", "upgrade.finish": "a", "secret.plan": "a", "secret.rotate": "a", "secret.follow": "a", "cleanup.gc": "ca", "check.cell": "rua", "status.cluster": "rcua", "settings.map": "srcua",
	"settings.current": "srcua",
	"peers.doubt":      "srcua",

	"hearsay.removed": "srcua", "rebuild.accept": "a", "disk.accept": "a",
	"request.ticket": "srcua", "request.withdraw": "sca",
}

// declaredCalls finds every call in the product's source, so that a new one cannot be left out of the table.
func declaredCalls(t *testing.T) (names []string) {
	declaration := regexp.MustCompile(`NewMethod\[[^\]]*\]\(\s*"([^"]+)"`)
	require.NoError(t, filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
		return err
	}))
	return names
}

// malformed is a request that no handler gets to see: a caller who may make the call is told that it is invalid.
type malformed struct{}

func (malformed) SizeVT() int                                    { return 1 }
func (malformed) MarshalToSizedBufferVT(dst []byte) (int, error) { return copy(dst, "\xff"), nil }
func (malformed) Reset()                                         {}
func (malformed) UnmarshalVTUnsafe([]byte) error                 { return nil }

func holder(letter string) vault.Identity {
	id := vault.Identity{Name: "holder-" + letter, Roles: roleLetters[letter]}
	if letter == "s" {
		id.Source = "laptop"
	}
	return id
}

func TestRoles(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	t.Run("every call with every role", func(t *testing.T) {
		calls, node := declaredCalls(t), c.Handle().Secrets.Map.Nodes[0]
		require.Subset(t, calls, slices.Collect(maps.Keys(whoMayCall)))
		for letter := range roleLetters {
			config, err := c.Handle().Secrets.Client(holder(letter))
			require.NoError(t, err)
			pool := wire.NewPool(wire.PoolConfig{TLS: config.ClientTLS(), Identify: pki.Identify})
			for _, call := range calls {
				want := vault.Denied
				if strings.Contains(whoMayCall[call], letter) {
					want = vault.Invalid
				}
				err := pool.At(node.Address, node.NodeID()).Call(t.Context(), wire.Spec{Name: call}, malformed{}, malformed{})
				assert.Equal(t, want, vault.KindOf(err), "%s with role %s: %v", call, letter, err)
			}
			pool.Close()
		}
	})
	t.Run("a command that a role may not run exits 8", func(t *testing.T) { forbiddenCommands(c.In(t)) })
	t.Run("a quota stops one source and no other", func(t *testing.T) { quotasHold(c.In(t)) })
}

func forbiddenCommands(c *e2e.Cluster) {
	folder := e2e.MakeTree(c.T, 1, 2, 100)
	id := c.Backup(folder, "server").ID // not the source credential's
	for _, command := range []struct{ allowed, args string }{
		{"", "backup FOLDER --source server"},
		{"r", "restore ID OUT"},
		{"r", "ls ID"},
		{"rcua", "list --source server"},
		{"c", "lock ID --for 1h"},
		{"c", "hold ID --name n --reason r"},
		{"c", "release ID --name n --reason r"},
		{"c", "erase ID --yes"},
		{"c", "redact ID --path p --yes"},
		{"c", "case open R --path p"},
		{"cu", "receipt ID"},
		{"cu", "audit list"},
		{"a", "policy set p --sources * --daily 7"},
		{"a", "quota set * 1KiB"},
		{"ua", "quota show server"},
		{"ca", "gc --wait"},
	} {
		args := strings.Fields(command.args)
		for i, arg := range args {
			if value, ok := map[string]string{"ID": id, "FOLDER": folder, "OUT": filepath.Join(c.T.TempDir(), "out")}[arg]; ok {
				args[i] = value
			}
		}
		for _, letter := range strings.Split("srcua", "") {
			if !strings.Contains(command.allowed, letter) {
				c.As(holder(letter)).Fails(8, args...)
			}
		}
	}
	e2e.Eventually(c.T, "the audit trail to show the source's attempt to erase", func() bool {
		return regexp.MustCompile(`denied .* holder-s .*backup\.erase`).MatchString(c.OK("audit", "list"))
	})
	require.Nil(c.T, c.List("--source", "server")[0].LockedUntil)
	c.Restores(id, folder)
}

func quotasHold(c *e2e.Cluster) {
	laptop := c.As(holder("s"))
	c.OK("quota", "set", "*", "1TiB")
	c.OK("quota", "set", "lap*", "1MiB")
	var used client.Usage
	for _, node := range slices.Repeat(e2e.BothSites, 4) {
		e2e.Eventually(c.T, "the quota to spread", func() bool {
			laptop.JSON(&used, "quota", "show", "laptop", "--site", node)
			return used.Quota == 1<<20
		})
	}
	first, second := e2e.MakeTree(c.T, 11, 6, 100_000), e2e.MakeTree(c.T, 12, 6, 100_000)
	ids := []string{laptop.Backup(first, "laptop").ID, laptop.Backup(first, "laptop").ID}
	laptop.JSON(&used, "quota", "show", "laptop")
	require.InDelta(c.T, 610_000, used.Bytes, 10_000, "shared chunks are charged once")

	require.Contains(c.T, laptop.Fails(5, "backup", second, "--source", "laptop"), "quota of 1.0 MiB")
	c.Backup(second, "server")
	laptop.Fails(5, "backup", second, "--source", "laptop") // its chunks are stored, but it would keep them
	before := c.Status().Sites[0].ChunkBytes
	require.Equal(c.T, 5, laptop.Pipe(e2e.RandomBytes(13, 64<<20), "backup", "--stdin-name", "flood", "--source", "laptop").Code)
	require.Less(c.T, c.Status().Sites[0].ChunkBytes, before+8<<20, "a flood is stopped as it arrives")

	c.OK("erase", ids[0], "--yes")
	laptop.Fails(5, "backup", second, "--source", "laptop") // the second backup now answers for the chunks
	c.OK("erase", ids[1], "--yes")
	laptop.Restores(laptop.Backup(second, "laptop").ID, second)
	c.OK("quota", "remove", "lap*")
	c.Fails(4, "quota", "remove", "lap*")
}
