package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// quotas.md: "A quota keeps one source, faulty or infected, from filling the cluster."
// A field that no release knows, inside a Begin's retention, must not reach the log.
func TestAQuotaCoversWhatABeginLogs(t *testing.T) {
	const quota, calls = 1 << 20, 20
	nodetest.InOffice(t, func(o nodetest.Office) {
		require.NoError(o, o.SetQuota(o.Ctx, client.Quota{Sources: "*", Bytes: quota}))
		onDisk := func() uint64 {
			status, err := o.Status(o.Ctx)
			require.NoError(o, err)
			return status.Sites[0].DiskBytes
		}
		h, done := o.ByHand(nodetest.MachineNamed("laptop"))
		defer done()
		before, taken := onDisk(), 0
		for i := range uint64(calls) {
			keep := new(api.Span)
			require.NoError(o, keep.UnmarshalVT(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), nodetest.NoiseBytes(i, 900<<10))))
			if _, err := api.Begin.Call(o.Ctx, h.Route, &api.BeginRequest{Source: "laptop", Keep: keep}); err == nil {
				taken++
			}
		}
		usage, err := o.Usage(o.Ctx, "laptop")
		require.NoError(o, err)
		grown := int64(onDisk() - before)
		require.Less(o, grown>>20, int64(16), "MiB more on the site's disks, after %d of %d calls were taken under a quota of 1 MiB; charged: %+v", taken, calls, usage)
	})
}
