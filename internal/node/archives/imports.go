package archives

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/node/buckets"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// countdownLag is about the most by which a lock's countdown ends after its date, unless a site was down.
const countdownLag = time.Hour

// register begins or ends an import. In between, its importer may commit the archive's backups.
func (s *Service) register(ctx context.Context, from *vault.Identity, asked *api.ArchiveChange) (_ *api.ArchiveReply, err error) {
	reply := new(api.ArchiveReply)
	if asked.Step != api.ArchiveChange_BEGIN {
		reply.Archive, err = s.change(ctx, from, asked, func(st *step) error { return st.finishImport(asked.Archive) })
		return reply, err
	}
	if reply.Archive, err = s.change(ctx, from, asked, func(st *step) error { return st.beginImport(asked) }); err != nil {
		return nil, err
	}
	for _, hold := range asked.SourceHolds {
		if err := s.holdSources(ctx, reply.Archive, hold); err != nil {
			return nil, vault.Rekind(vault.Unknown, err) // the import has begun
		}
	}
	reply.Buckets, err = s.bucketsOf(ctx, reply.Archive)
	return reply, err
}

// beginImport changes nothing if its caller has begun the same import already.
func (st *step) beginImport(asked *api.ArchiveChange) error {
	cluster, err := receipt.VerifyArchive(asked.Seal)
	if err != nil {
		return err
	}
	sealed, was := asked.Seal.Archive.Sealed(), st.was
	if err := cmp.Or(checkScope(sealed), checkDigest(sealed.Digest), catalog.CheckName("writer", sealed.By), st.checkRoom()); err != nil {
		return err
	}
	if len(sealed.Id) != api.ArchiveIDBytes || len(asked.SourceHolds) > 2*catalog.MaxSourceHolds {
		return vault.Errorf(vault.Invalid, "the archive's index is malformed")
	}
	for _, pattern := range sealed.Sources {
		if !st.from.Owns(pattern) {
			return vault.Errorf(vault.Denied, "an import needs the source role for all of the archive's sources, and this credential lacks it for %q", pattern)
		}
	}
	a := sealed
	switch {
	case !was.IsLive():
		a.Name, a.Round, a.State = asked.Archive.Name, was.GetRound()+1, api.Archive_WRITTEN
	case !bytes.Equal(was.Id, sealed.Id) || was.State == api.Archive_WRITTEN && !bytes.Equal(was.Digest, sealed.Digest):
		return vault.Errorf(vault.Failed, "this cluster knows another archive named %q: give this one another name with --as", was.Name)
	case was.Importer == st.from.Name:
		return st.addBuckets(was, asked.Buckets)
	default:
		a.Name, a.Round, a.State = was.Name, was.Round, api.Archive_WRITTEN
	}
	signer := "another cluster, " + cluster
	if cluster == receipt.ClusterOf(st.Trust) {
		signer = "this cluster"
	}
	what := fmt.Sprintf("%d backups of the sources %q, with the digest %x, signed by %s", a.Backups, a.Sources, a.Digest, signer)
	if err := st.approved("import archive %q: %s", a.Name, what); err != nil {
		return err
	}
	a.Imported, a.Importer = st.today, st.from.Name
	if st.Peers.Map().Level() >= vault.ProofLevel {
		a.Cluster = cluster
	}
	return cmp.Or(st.save(a, "archive import", what), st.addBuckets(a, asked.Buckets))
}

// addBuckets makes those of an archive's buckets that this cluster lacks.
func (st *step) addBuckets(a *api.Archive, all []*api.Bucket) error {
	for _, b := range all {
		if !policy.Matches(a.Sources, b.Source()) {
			return vault.Errorf(vault.Invalid, "bucket %q is not among the sources of archive %q", b.GetName(), a.Name)
		}
		added, err := buckets.Adopt(st.Tx, b, st.Peers.Map())
		if err != nil {
			return err
		}
		if added {
			event := &catalog.Event{Action: "bucket", By: st.from.Name, Source: b.Source(), Detail: "created, as archive " + a.Name + " has it"}
			st.request.Events = append(st.request.Events, event)
		}
	}
	return nil
}

func (st *step) finishImport(asked *api.Archive) error {
	a := st.was
	if !a.IsLive() || a.Round != asked.Round {
		return catalog.ErrRetired(asked.Name)
	}
	if a.Importer != st.from.Name {
		return nil
	}
	a.Importer = ""
	return st.save(a, "archive imported", fmt.Sprintf("the digest %x", a.Digest))
}

// holdSources places one of an archive's holds on sources, unless one of its name stands. It is no person's, so its release takes two.
func (s *Service) holdSources(ctx context.Context, a *api.Archive, hold *api.Hold) error {
	local := s.Local(enrol.ImportOf(a.Name))
	standing, err := api.SourceHolds.Call(ctx, local, new(api.Empty))
	if err != nil || len(catalog.Namesakes(standing.Holds, hold)) > 0 {
		return err
	}
	request := make([]byte, api.RequestIDBytes)
	rand.Read(request)
	ticket, err := api.GetTicket.Call(ctx, local, &api.TicketRequest{Request: request, Site: new(uint32(records.Home))})
	if err == nil {
		_, err = api.HoldSources.Call(ctx, local, &api.SourceHoldChange{Sources: hold.GetSources(), Name: hold.GetName(), Reason: hold.GetReason(), Ticket: ticket})
	}
	return err
}

// importing returns the archive of a past, if the caller may be importing that backup of it.
func (s *Service) importing(ctx context.Context, from *vault.Identity, past *api.Past) (*api.Archive, error) {
	a, err := s.read(ctx, past.GetArchive())
	switch {
	case vault.KindOf(err) == vault.NotFound:
		return nil, vault.Rekind(vault.Denied, err)
	case err != nil:
		return nil, err
	case !a.IsLive() || a.Round != past.Round:
		return nil, catalog.ErrRetired(a.Name)
	case a.Importer != from.Name || !policy.Matches(a.Sources, past.Source) || !from.Owns(past.Source):
		return nil, vault.Errorf(vault.Denied, "this credential has no approval to import source %q from archive %q", past.Source, a.Name)
	}
	return a, nil
}

// courtsHolds returns the holds that were placed on a backup itself, by people or over S3.
func courtsHolds(past *api.Past) (holds []*api.Hold, _ error) {
	for _, hold := range past.Holds {
		if hold.GetSources() != "" || hold.GetArchive() != "" {
			continue
		}
		if err := cmp.Or(catalog.CheckName("hold", hold.GetName()), catalog.CheckReason(hold.GetReason()), catalog.CheckReason(hold.GetPlacedBy())); err != nil {
			return nil, err
		}
		holds = append(holds, &api.Hold{Name: hold.Name, Reason: hold.Reason, PlacedBy: hold.PlacedBy, Placed: hold.Placed, Distinct: true})
	}
	if len(holds) > 2*catalog.MaxHolds {
		return nil, vault.Errorf(vault.Invalid, "the backup has %d holds, which no cluster gives one", len(holds))
	}
	return holds, nil
}

// lockLeft refuses a lock that this cluster could only shorten.
func (s *Service) lockLeft(past *api.Past, today int64) (*api.Span, error) {
	lock := catalog.LockLeftOf(past, today)
	if lock == nil {
		return nil, nil
	}
	// The countdown may end a little after the date, so a lock of the greatest length is judged by its date.
	_, err := s.Twin.CheckLock(&api.Span{Until: lock.Until, Nanos: max(lock.Nanos-int64(countdownLag), 1)})
	return lock, err
}

var errAbsent = vault.Errorf(vault.NotFound, "the cluster does not have that backup")

// adopt gives a backup that the cluster has already all that an archive knows to protect it.
// One that is damaged then counts as absent.
func (s *Service) adopt(ctx context.Context, from *vault.Identity, request *api.AdoptRequest) (*api.Backup, error) {
	past := request.Past
	a, err := s.importing(ctx, from, past)
	if err != nil {
		return nil, err
	}
	origin := past.Origin
	if len(request.Backup) > 0 {
		origin = request.Backup
	}
	b, err := s.find(ctx, origin)
	switch {
	case err != nil:
		return nil, err
	case b == nil: // a refusal now saves its upload
		return nil, cmp.Or(s.checkLineage(ctx, past), errAbsent)
	case b.Source != past.Source:
		return nil, vault.Errorf(vault.Failed, "backup %s has its ID, and is of another source", vault.BackupID(b.Id))
	}
	if err := s.noteLineage(ctx, past); err != nil { // an archive of 0.8.0 may have brought it without that
		return nil, err
	}
	id, isDamaged := vault.BackupID(b.Id), b.Damaged
	holds, err := courtsHolds(past)
	if err != nil {
		return nil, err
	}
	holds = slices.DeleteFunc(holds, func(hold *api.Hold) bool { return len(catalog.Namesakes(b.Holds, hold)) > 0 })
	for _, hold := range slices.Concat([]*api.Hold{api.ArchiveHold(a.Name, a.Round, from.Name)}, holds) {
		if b, err = s.place(ctx, id, hold, from.Name); vault.KindOf(err) == vault.NotFound {
			return nil, vault.Errorf(vault.Busy, "backup %s has just been removed", id)
		} else if err != nil {
			return nil, err
		}
	}
	if b, err = s.lengthenLock(ctx, from, b, past); err != nil || !isDamaged {
		return b, err
	}
	return nil, cmp.Or(s.checkMayGoBeside(id), errAbsent)
}

func (s *Service) lengthenLock(ctx context.Context, from *vault.Identity, b *api.Backup, past *api.Past) (*api.Backup, error) {
	today, err := s.Twin.Today(ctx)
	if err != nil || past.LockedUntil <= b.LockedUntil {
		return b, err
	}
	lock, err := s.lockLeft(past, today)
	if err != nil || lock == nil {
		return b, err
	}
	in := &catalog.Intent{Action: catalog.Action_LOCK, By: from.Name, AtLeast: true}
	return s.changeBackup(ctx, vault.BackupID(b.Id), &twin.Change{Intent: in, Lock: lock})
}
