package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// An S3 bucket's settings are a record of cell 0, and its objects may be in another cell. That cell keeps no copy, which
// old disks could put out of date. It keeps a fence for the bucket: a number that each change of the settings moves.
//
// A node that acts on the settings reads the fence first, then the settings, and the log takes its command only if
// the fence has not moved. A change is acknowledged once it has moved the fence at both sites, and all that their logs
// took before is decided. So whatever takes effect after that was judged by the new settings.

const bucketFenceTable table = 'X'

// BucketFence returns the fence of a bucket's source. It means nothing at the other site.
func BucketFence(r rsm.Reader, source string) uint64 {
	return numberIn(r.Get(keyFor(r, bucketFenceTable).name(source)))
}

// ToMoveBucketFence returns the command that does so. The token must be random.
func ToMoveBucketFence(source string, token uint64) *Command {
	return &Command{Op: &Command_BucketChanged{BucketChanged: &BucketChanged{Source: source, Token: token}}}
}

// moveBucketFence adds the token, so that a late repeat brings no earlier fence back.
func (m *machine) moveBucketFence(c *BucketChanged) error {
	if err := CheckName("source", c.GetSource()); err != nil {
		return err
	}
	m.Set(bucketFenceTable.key().name(c.Source), number(BucketFence(m, c.Source)+(c.Token|1)))
	return nil
}

// checkBucketFence fails as Busy if the bucket's settings must be read again. seen may be nil.
func checkBucketFence(r rsm.Reader, source string, seen *uint64) error {
	if seen != nil && *seen != BucketFence(r, source) {
		return vault.Errorf(vault.Busy, "the bucket of source %q has been changed meanwhile", source)
	}
	return nil
}

func (m *machine) checkBucket(a *applicant) error {
	return checkBucketFence(m, a.upload.Source, a.commit.BucketFence)
}
