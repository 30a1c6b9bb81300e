package s3

import (
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

func TestF56_EndpointsFailOverToASiteThatWasReplaced(t *testing.T) {
	t.Run("at either site", func(t *testing.T) { failsOver(t) })
	t.Run("tied to that site", func(t *testing.T) { failsOver(t, "--site", "east") })
}

func failsOver(t *testing.T, flags ...string) {
	s := startCluster(t)
	running := userOf(t, s.Start(flags...), s.Key)
	require.Empty(t, codeOf(running.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})))
	require.Empty(t, codeOf(running.put("scan", []byte("bytes"))))
	s.Dev("kill", "east")
	s.OK("site", "replace", "east", "--dir", s.Dir, "--yes", "--wait")
	s.WaitHealthy()
	e2e.Eventually(t, "the idle endpoint to note the new nodes", func() bool { return knowsNewEast(t, s) })

	s.Dev("kill", "west")
	for _, u := range []user{running, userOf(t, s.Start(flags...), s.Key)} {
		u.requireHas("scan", []byte("bytes"))
	}
}

// knowsNewEast looks at the map with which an endpoint would start.
func knowsNewEast(t *testing.T, s *e2e.S3) bool {
	own, err := config.LoadClient(s.EndpointConfig)
	require.NoError(t, err)
	cluster, err := remote.New(nil, own.Map, cache.Folder{Path: filepath.Join(s.EndpointCache, "lockvault", "v1")}, "")
	require.NoError(t, err)
	return cluster.Map().Sites[0].Incarnation > 0
}
