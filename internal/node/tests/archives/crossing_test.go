package archives

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// staff are a cluster's people and one machine, each with only its own roles.
type staff struct{ admin, officer, reader, machine office }

func (o office) hire() staff {
	return staff{
		admin: o.as("ada", vault.RoleAdmin|vault.RoleSource), reader: o.as("rita", vault.RoleRestore),
		machine: o.as("pc-1", vault.RoleSource), officer: o.as("olga", vault.RoleCompliance),
	}
}

// withApproval runs an act that must be refused until the officer grants it.
func (s staff) withApproval(act func() error) {
	s.officer.Helper()
	s.officer.approve(act())
	require.NoError(s.officer, act())
}

// crossing is something that a backup has when it is archived, and what that must mean where it is imported.
type crossing struct {
	before func(o office, c nodetest.TwoSites) client.BackupID
	// refusal is what an officer's erasure of it says in the end, or "" if that works.
	refusal string
}

var crossings = map[string]crossing{
	"a hold": {refusal: "court", before: func(o office, _ nodetest.TwoSites) client.BackupID {
		id := o.patients()
		require.NoError(o, errOf(o.Hold(o.Ctx, id, "court", "order 7")))
		return id
	}},
	"a hold on its source": {refusal: "inquiry", before: func(o office, _ nodetest.TwoSites) client.BackupID {
		id := o.patients()
		require.NoError(o, errOf(o.HoldSources(o.Ctx, "w*", "inquiry", "order 8")))
		return id
	}},
	"a lock and a case": {refusal: "locked until", before: func(o office, _ nodetest.TwoSites) client.BackupID {
		id := o.patients()
		require.NoError(o, errOf(o.Lock(o.Ctx, id, span(o.T, "7y"))))
		o.Opened("DSR-1", "1")
		return id
	}},
	"a redaction": {before: func(o office, _ nodetest.TwoSites) client.BackupID {
		return o.redacted(o.patients(), "1")
	}},
	"a bucket": {before: func(o office, _ nodetest.TwoSites) client.BackupID {
		return o.withBucket().put("db.sql", "a dump")
	}},
	"been parked": {before: func(o office, c nodetest.TwoSites) client.BackupID {
		c.Cut()
		id := c.ParkNoise("west", "ward", 1)
		c.Heal()
		c.Await("it is committed", func() bool { return len(o.all("ward")) == 1 })
		c.Healthy()
		return id
	}},
}

// Each backup is archived, imported by a new cluster, and outlasts a change of that cluster's master secret (R31, R32).
func TestR31_ABackupCrossesAnArchiveAndARotationWithRealRoles(t *testing.T) {
	for name, one := range crossings {
		t.Run(name, func(t *testing.T) {
			withSites(t, 1, func(o office, c nodetest.TwoSites) {
				id, dir := one.before(o, c), o.TempDir()
				_, contents := o.entriesOf(id)
				old := o.hire()
				old.withApproval(func() error {
					return errOf(old.reader.WriteArchive(o.Ctx, "jan", dir, o.options(true)))
				})
				o.elsewhere(func(there office) {
					s := there.hire()
					s.withApproval(func() error { return errOf(s.admin.tryImport(dir)) })
					time.Sleep(nodetest.SettleTime)
					secrets := filepath.Join(o.TempDir(), "secrets.json")
					require.NoError(o, there.Cluster.Secrets.Save(secrets))
					s.withApproval(func() error {
						return errOf(s.admin.RotateSecret(o.Ctx, secrets, client.RotateOptions{}))
					})
					s.withApproval(func() error { return s.admin.retire("jan") })

					moved := s.reader.all("")
					require.Len(o, moved, 1)
					_, contentsThere := s.reader.entriesOf(moved[0])
					require.Equal(o, contents, contentsThere)
					s.machine.Save(nodetest.Rota(), from("pc-1"))
					_, err := s.officer.Erase(o.Ctx, moved[0])
					if one.refusal != "" {
						require.ErrorContains(o, err, one.refusal)
						return
					}
					require.NoError(o, err)
					s.officer.approve(errOf(s.admin.tryImport(dir)))
					s.admin.refusesAsErased(dir)
				})
			})
		})
	}
}
