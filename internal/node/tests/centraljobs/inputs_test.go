package centraljobs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR17_NoEditTurnsAJobsSeriesToOtherData(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("")
		job := func(command, image, file string) *client.Job {
			return &client.Job{Name: "dump", Sources: []string{"db"}, Window: "00:00-00:00", Command: command, Image: image, File: file}
		}
		requireRefused := func(edit *client.Job) {
			err := admin.SetJob(c.Ctx, edit)
			require.ErrorContains(t, err, "would expire those")
			require.Equal(t, vault.Invalid, vault.KindOf(err))
		}
		require.NoError(t, admin.SetJob(c.Ctx, job("records", "", "db")))
		requireRefused(job("billing", "", "db"))
		requireRefused(job("", "/dev/vdb", "db"))

		require.NoError(t, admin.SetJob(c.Ctx, job("", "/dev/vdb", "disk")))
		requireRefused(job("", "/dev/vdc", "disk"))
		requireRefused(job("billing", "", "db"))

		require.NoError(t, admin.RemoveJob(c.Ctx, "dump"))
		requireRefused(job("", "/dev/vdc", "disk"))
		require.NoError(t, admin.SetJob(c.Ctx, job("records", "", "db")))

		require.NoError(t, admin.SetJobOfSameData(c.Ctx, job("records-v2", "", "db")))
		require.NoError(t, admin.SetJob(c.Ctx, job("records-v2", "", "db")))
		requireRefused(job("records", "", "db"))
	})
}
