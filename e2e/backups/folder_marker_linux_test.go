package backups

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestF341_AnS3FolderMarkerReplacesNoFolder(t *testing.T) {
	r, _ := s3Recipe(t, "aws", "Barman")
	r.run(`aws --endpoint-url "$AWS_ENDPOINT_URL" s3api put-object --bucket db-records --key dir/`)
	r.run("mkdir -p out/dir; echo rows > out/dir/file")
	const restore = "lockvault restore latest --config client.json --source s3:db-records "
	for _, flags := range []string{"--overwrite", "--delete --yes"} {
		said := r.run(restore + "out " + flags + " 2>&1 || echo exit $?")
		require.FileExists(t, r.home+"/out/dir/file")
		require.Contains(t, said, "marks a folder")
		require.Contains(t, said, "exit 1")
	}
	r.run(restore + "elsewhere --overwrite")
	require.FileExists(t, r.home+"/elsewhere/dir")
}
