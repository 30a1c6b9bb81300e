package lastgood_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestJobsAreChosenByTheirLabelsAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	atLevel3 := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel) }
	nodetest.WithSteeredMap(t, 1, atLevel3, func(t *testing.T, s *nodetest.Steered) {
		c, ctx, newest := s.Client("east"), t.Context(), map[string]client.BackupID{}
		dump := func(job string) {
			time.Sleep(time.Second)
			saved, err := c.Backup(ctx, client.Stream("dump.sql", strings.NewReader(job)), client.BackupOptions{Source: "db", Job: job})
			require.NoError(t, err)
			newest[job] = saved.ID
		}
		check := func() {
			for _, normal := range []bool{false, true} {
				for job, id := range newest {
					chosen, err := c.Newest(ctx, client.NewestOptions{Source: "db", Job: job, Normal: normal})
					require.NoError(t, err)
					require.Equal(t, id, chosen.ID, job)
				}
				_, err := c.Newest(ctx, client.NewestOptions{Source: "db", OneJob: true, Normal: normal})
				several, _ := errors.AsType[*client.JobsError](err)
				require.NotNil(t, several, "%v", err)
				require.Len(t, several.Jobs, 2)
				require.ElementsMatch(t, []client.BackupID{newest["orders"], newest["payroll"]},
					[]client.BackupID{several.Jobs[0].Backup.ID, several.Jobs[1].Backup.ID})
			}
		}
		for range 2 {
			dump("orders")
			dump("payroll")
		}
		check()
		_, err := c.FinishUpgrade(ctx)
		require.NoError(t, err)
		check()
		dump("orders")
		check()
		time.Sleep(time.Hour) // for the stored records to get their jobs
		check()
	})
}

func TestAnOfficerWhoCannotChooseByANameOrAPathIsOfferedIDs(t *testing.T) {
	t.Parallel()
	nodetest.InOffice(t, func(o nodetest.Office) {
		saved, err := o.Backup(o.Ctx, nodetest.Text("rows"), client.BackupOptions{Source: "db", Job: "orders"})
		require.NoError(o, err)
		officer := o.As(vault.Identity{Name: "olga", Roles: vault.RoleCompliance})
		_, err = officer.Newest(o.Ctx, client.NewestOptions{Source: "db", Job: "orders", OneJob: true})
		require.NoError(o, err)
		_, err = officer.Newest(o.Ctx, client.NewestOptions{Source: "db", Job: "order", OneJob: true})
		require.ErrorIs(o, err, client.Denied)
		require.ErrorContains(o, err, saved.ID.String())
	})
}

func TestZ7a_AnOfficerIsAskedForAnIDUntilDumpsHaveTheirJobs(t *testing.T) {
	t.Parallel()
	atLevel3 := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel) }
	nodetest.WithSteeredMap(t, 1, atLevel3, func(t *testing.T, s *nodetest.Steered) {
		o := nodetest.Office{T: t, Client: s.Client(""), Cluster: s.Cluster, Ctx: t.Context()}
		for _, job := range []string{"orders", "payroll", "orders", "payroll"} {
			_, err := o.Backup(o.Ctx, client.Stream("dump.sql", strings.NewReader(job)), client.BackupOptions{Source: "db", Job: job})
			require.NoError(t, err)
		}
		for range 2 {
			_, err := o.Backup(o.Ctx, nodetest.Text("rows"), client.BackupOptions{Source: "single"})
			require.NoError(t, err)
		}
		officer := o.As(vault.Identity{Name: "olga", Roles: vault.RoleCompliance})
		choose := func(as *client.Client, source string) error {
			_, err := as.Newest(o.Ctx, client.NewestOptions{Source: source, OneJob: true})
			return err
		}
		require.ErrorIs(t, choose(officer.Client, "db"), client.Invalid)
		require.ErrorIs(t, choose(officer.Client, "single"), client.Invalid)
		require.NoError(t, choose(o.Client, "single"))

		_, err := o.FinishUpgrade(o.Ctx)
		require.NoError(t, err)
		time.Sleep(time.Minute) // for the stored records to get their jobs
		require.ErrorAs(t, choose(officer.Client, "db"), new(*client.JobsError))
		require.NoError(t, choose(officer.Client, "single"))
	})
}

func TestASmallerDumpHasNotShrunkFromAnotherJobsThatAwaitsItsName(t *testing.T) {
	t.Parallel()
	atLevel3 := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel) }
	nodetest.WithSteeredMap(t, 1, atLevel3, func(t *testing.T, s *nodetest.Steered) {
		c := s.Client("east")
		dump := func(job string, size int) *client.BackupResult {
			saved, err := c.Backup(t.Context(), client.Stream("dump.sql", strings.NewReader(strings.Repeat("x", size))), client.BackupOptions{Source: "db", Job: job})
			require.NoError(t, err)
			return saved
		}
		dump("payroll", 1000)
		dump("orders", 9000)
		whole := dump("payroll", 1000)
		require.Zero(t, whole.ShrunkFrom)
		require.EqualValues(t, 1000, dump("payroll", 400).ShrunkFrom)
		normal, err := c.Newest(t.Context(), client.NewestOptions{Source: "db", Job: "payroll", Normal: true})
		require.NoError(t, err)
		require.Equal(t, whole.ID, normal.ID)
	})
}
