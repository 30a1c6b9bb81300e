package objects

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// An imported object is judged by the bucket that it enters, and by what that has under its key (R31). The log holds
// the commit to both: to the first by the bucket's fence, and to the second as it does a put under a condition.
// Once it is in, it is a version like any other.

// TermsOfImport is Terms for an object from an archive, which keeps its kind of version, its lock and its holds.
func (s *Service) TermsOfImport(ctx context.Context, u *catalog.Upload, object *api.Object) (*twin.Terms, error) {
	bucket, fence, err := s.Buckets.ReadToCommit(ctx, u.Source)
	if err != nil {
		return nil, err
	}
	if object.Versioned && bucket.Versioning == api.Bucket_NEVER { // no delete there would remove it, or cover it
		return nil, vault.Errorf(vault.Invalid,
			"it is a version, and this cluster's bucket %q has no versioning: enable that first", bucket.Name)
	}
	return &twin.Terms{Fence: fence}, checkObjectLock(bucket, object)
}

// checkSparesOwn lets an imported object overwrite only an earlier one of the same cluster, which that cluster has
// overwritten too, and which is still in an archive. The objects of two other clusters never hide each other.
func (s *Service) checkSparesOwn(ctx context.Context, state rsm.Reader, object *api.Object, past *api.Past) error {
	overwritable := func(b *catalog.Backup) bool { return !b.Object.Versioned && !b.Object.Hidden }
	current, err := first(s.versions(ctx, state, past.Source, object.Name(), overwritable))
	if err != nil || current.Backup == nil {
		return err
	}
	// An import below level 5 has recorded no cluster, and so may be any other's.
	sameCluster := past.Cluster != "" && current.ImportedBy.GetCluster() == past.Cluster
	switch {
	case current.Unconfirmed:
		return vault.Errorf(vault.Busy, "backup %s has that name, and is being committed or removed", current.ID())
	case current.ID().SameOrigin(vault.BackupID(past.Origin)): // it is damaged, and this is its copy
	case current.Follows(past):
		if current.Imported != 0 && !sameCluster && !past.Hidden {
			return vault.Errorf(vault.Failed, "it would be overwritten by an imported object of that key, backup %s, "+
				"which is not known to be from the same cluster: move that away first", current.ID())
		}
	case !sameCluster || !current.IsArchived():
		return vault.Errorf(vault.Failed,
			"it would overwrite this cluster's object of that key, backup %s: move that away first", current.ID())
	}
	return nil
}
