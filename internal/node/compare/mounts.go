package compare

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// TellMounts tells a backup that begins which mounts the earlier ones had. It could not otherwise notice that one is missing,
// and nor could any later backup (R17). If it gets no parent, the source's come in a manifest without a root.
func (s *Service) TellMounts(ctx context.Context, request *api.BeginRequest, reply *api.BeginReply) (err error) {
	if request.Outline != nil {
		if reply.SeriesMounts, err = s.lineMounts(ctx, request, reply); err != nil {
			return err
		}
	}
	if reply.ParentManifest == nil {
		reply.ParentManifest = s.sourceMounts(ctx, request.Source)
	}
	return nil
}

// sourceMounts returns nil if none of the source's last backups can be opened.
func (s *Service) sourceMounts(ctx context.Context, source string) *api.Manifest {
	for last := range s.latest(catalog.OfSource(source), nil) {
		if manifest, err := s.manifestForMounts(ctx, last); err == nil {
			return &api.Manifest{Coverage: manifest.Coverage.OfMounts()}
		}
	}
	return nil
}

// lineMounts returns the mounts of the last backup of the same line or, for its first, of the newest line that overlaps.
// It adds those that only other lines know. It returns nil if those are the parent's.
// That may be another backup, or may not be known to have them.
//
// It fails while they are only out of reach, unless the backup is to be parked: it then names the backup that has them,
// and each later one does so until that can be opened. A key that is lost must not stop the source's backups.
func (s *Service) lineMounts(ctx context.Context, request *api.BeginRequest, reply *api.BeginReply) (*api.Coverage, error) {
	line, scope := s.outlined(request)
	mounts, found, err := s.mountsIn(ctx, scope, request, reply)
	if !found {
		if scope, found = s.nearestLine(ctx, request, line); found {
			mounts, _, err = s.mountsIn(ctx, scope, request, reply)
		}
	}
	if err != nil {
		return nil, err
	}
	return s.withOthersMounts(ctx, request, reply, line, mounts)
}

// mountsIn also reports whether the scope has any backup.
func (s *Service) mountsIn(
	ctx context.Context, scope catalog.Scope, request *api.BeginRequest, reply *api.BeginReply,
) (_ *api.Coverage, found bool, _ error) {
	for last := range s.latest(scope, nil) {
		found = true
		if parent := reply.ParentManifest; parent != nil && bytes.Equal(last.Id, reply.Parent) && parent.Coverage.GetMountsOf() == nil {
			break
		}
		if last.Tracked && !last.HasMounts {
			return new(api.Coverage), true, nil
		}
		own, err := s.mountsOf(ctx, request, last)
		if err != nil {
			return nil, true, err
		}
		if own == nil {
			continue
		}
		tried := last.Id
		for tries := 0; tries < mostTries && own.MountsOf != nil && !bytes.Equal(own.MountsOf, tried) && err == nil; tries++ {
			tried = own.MountsOf
			err = s.addAwaitedMounts(ctx, request, own)
		}
		return own, true, err
	}
	return nil, found, nil
}

// mountsOf returns nil for a backup that is not worth waiting for.
func (s *Service) mountsOf(ctx context.Context, request *api.BeginRequest, b *catalog.Backup) (*api.Coverage, error) {
	switch manifest, err := s.manifestForMounts(ctx, b); {
	case err == nil:
		return mountsOnly(manifest.Coverage), nil
	case !b.HasMounts || b.Damaged || vault.KindOf(err) == vault.Damaged:
		return nil, nil
	case request.Park && s.Twin.TwinAway(ctx):
		return &api.Coverage{MountsOf: b.Id}, nil
	default:
		return nil, vault.Errorf(vault.Unavailable, "a missing mount would go unnoticed, since the last backup cannot be opened now: %v", err.Error())
	}
}

// addAwaitedMounts adds those of the backup that a record names, if that is still there.
func (s *Service) addAwaitedMounts(ctx context.Context, request *api.BeginRequest, to *api.Coverage) error {
	var awaited *catalog.Backup
	if id, err := vault.ID16[vault.BackupID](to.MountsOf); err == nil {
		s.Log.View(func(state rsm.Reader) { awaited = catalog.GetReadable(state, id) })
	}
	if to.MountsOf = nil; awaited.GetSource() != request.Source {
		return nil
	}
	more, err := s.mountsOf(ctx, request, awaited)
	addMounts(to, more)
	to.MountsOf = more.GetMountsOf()
	return err
}

// mountsOnly returns what a record, which may be nil, says of mounts. Adding to the result leaves the record as it is.
func mountsOnly(c *api.Coverage) *api.Coverage {
	return &api.Coverage{
		Mounts: slices.Clip(c.GetMounts()), MoreMounts: slices.Clip(c.GetMoreMounts()), MountSums: slices.Clip(c.GetMountSums()),
		SnapshotMount: c.GetSnapshotMount(), MountsOf: c.GetMountsOf(),
	}
}

// addMounts reports whether a record, which may be nil, had any mount that another lacked.
func addMounts(to, more *api.Coverage) (added bool) {
	before := to.SizeVT()
	to.Mounts = appendNew(to.Mounts, more.GetMounts(), func(a, b *api.Mount) bool { return bytes.Equal(a.Point, b.Point) })
	to.MoreMounts = appendNew(to.MoreMounts, more.GetMoreMounts(), func(a, b uint64) bool { return a == b })
	to.MountSums = appendNew(to.MountSums, more.GetMountSums(), func(a, b *api.MountSums) bool { return proto.Equal(a, b) })
	return to.SizeVT() > before
}

func appendNew[T any](known, more []T, same func(a, b T) bool) []T {
	for _, item := range more {
		if !slices.ContainsFunc(known, func(other T) bool { return same(other, item) }) {
			known = append(known, item)
		}
	}
	return known
}

// manifestForMounts troubles the other site only for a backup that is known to have mounts.
func (s *Service) manifestForMounts(ctx context.Context, b *catalog.Backup) (*api.Manifest, error) {
	if b.HasMounts {
		return s.Keys.StartRead(b).ManifestFromEitherSite(ctx)
	}
	return s.manifest(ctx, b)
}

// HasMounts reports whether a manifest names mounts, which the next backup must be told of.
func HasMounts(manifest *api.Manifest) bool {
	return manifest.Coverage.OfMounts() != nil || len(manifest.Coverage.GetSnapshotMount())+len(manifest.Coverage.GetMountsOf()) > 0
}
