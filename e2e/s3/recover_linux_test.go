package s3

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestF246_ABucketIsNotCalledBackWithOneObject(t *testing.T) {
	s := startCluster(t)
	u := userOf(t, s.Start(), s.Key)
	require.Empty(t, codeOf(u.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})))
	recovered := func(more string, flags ...string) int {
		plan := t.TempDir() + "/plan.yaml"
		e2e.WriteFile(t, plan, fmt.Appendf(nil, "restore:\n- {sources: 's3:*', to: %s%s}\n", t.TempDir(), more))
		return s.Run(append([]string{"recover", plan}, flags...)...).Code
	}
	for range 2 {
		require.Empty(t, codeOf(u.put("scan-20270101", []byte("one"))))
	}
	require.Zero(t, recovered(""))
	for _, key := range []string{"scan-20270102", "notes"} {
		require.Empty(t, codeOf(u.put(key, []byte("more"))))
		require.Equal(t, 2, recovered(""))
		require.Equal(t, 2, recovered("", "--rehearse"))
	}
	require.Zero(t, recovered(", saved: scan-20270101"))
	require.Zero(t, recovered(", saved: 'not*'"))
	require.Equal(t, 2, recovered(", saved: 'scan-*'"))
}
