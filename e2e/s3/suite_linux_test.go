package s3

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/versity/versitygw/tests/integration"
	"golang.org/x/sync/errgroup"
)

// suiteVariable has the test program run those tests of versitygw's suite that it names. They print much, and some panic if they fail.
const suiteVariable = "LOCKVAULT_S3_SUITE"

// suiteGroups are those about the calls that an endpoint serves.
var suiteGroups = regexp.MustCompile(`^(Authentication|PresignedAuth|CreateBucket|HeadBucket|DeleteBucket|GetBucketLocation|` +
	`PutObject|HeadObject|GetObject|ListObjects|ListObjectsV2|DeleteObject|DeleteObjects|CopyObject|(Put|Get|Delete)ObjectTagging|` +
	`(Create|Abort|Complete|Completed)MultipartUpload|UploadPart|UploadPartCopy|ListParts|ListMultipartUploads|` +
	`(Put|Get)Object(LockConfiguration|Retention|LegalHold)|(Put|Get)BucketVersioning|Versioning|ListObjectVersions|` +
	`(Un)?[sS]ignedStreaming?Payload(Trailer)?)_`)

func runSuite() {
	config := integration.NewS3Conf(
		integration.WithEndpoint(os.Getenv("AWS_ENDPOINT_URL")), integration.WithRegion(os.Getenv("AWS_DEFAULT_REGION")),
		integration.WithAccess(os.Getenv("AWS_ACCESS_KEY_ID")), integration.WithSecret(os.Getenv("AWS_SECRET_ACCESS_KEY")),
		integration.WithVersioningEnabled(),
	)
	tests := integration.GetIntTests()
	var running errgroup.Group
	running.SetLimit(6)
	for name := range strings.FieldsSeq(os.Getenv(suiteVariable)) {
		running.Go(func() error {
			if err := tests[name](config); err != nil {
				fmt.Printf("\nRESULT %s: %q\n", name, err.Error())
			} else {
				fmt.Printf("\nRESULT %s: passed\n", name)
			}
			return nil
		})
	}
	_ = running.Wait()
}

func TestVersitygwsSuite(t *testing.T) {
	listed, err := os.ReadFile("testdata/suite-exceptions.txt")
	require.NoError(t, err)
	tests := integration.GetIntTests()
	for name := range strings.FieldsSeq(regexp.MustCompile(`#.*`).ReplaceAllString(string(listed), "")) {
		require.NotNil(t, tests[name], "the suite has no test %s", name)
		delete(tests, name)
	}
	var names []string
	for name := range tests {
		if suiteGroups.MatchString(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	s := startCluster(t)
	suite := exec.CommandContext(t.Context(), os.Args[0])
	suite.Env = []string{
		suiteVariable + "=" + strings.Join(names, " "), "AWS_ENDPOINT_URL=http://" + s.Start().Address, "AWS_DEFAULT_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=" + s.Key.AccessKey, "AWS_SECRET_ACCESS_KEY=" + s.Key.SecretKey,
	}
	output, err := suite.CombinedOutput()
	assert.NoError(t, err, "%s", output[max(len(output)-4000, 0):])
	results := regexp.MustCompile(`(?m)^RESULT (\S+): (.*)$`).FindAllSubmatch(output, -1)
	assert.Equal(t, len(names), len(results))
	for _, result := range results {
		if string(result[2]) != "passed" {
			t.Errorf("%s: %s", result[1], result[2])
		}
	}
	t.Logf("%d tests ran", len(results))
}
