package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/archive"
	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
)

const (
	// notedAtOnce is how many backups' trees a writing reads side by side.
	notedAtOnce = 16
	// maxChoices is how often a writing chooses again, because a job's newest backup went before it could be held.
	maxChoices = 8
)

// ArchiveOptions say what goes into an archive.
type ArchiveOptions struct {
	// Sources are names. One that ends in * stands for all that start with the rest.
	Sources []string
	// All takes all of their backups. Otherwise it is each job's newest, and every S3 object and name that was saved once.
	All       bool
	Recipient *ArchiveRecipient
	// Progress, if set, gets the plain bytes of the distinct chunks that have been copied.
	Progress func(done uint64)
}

// WrittenArchive is what WriteArchive has made.
type WrittenArchive struct {
	*Archive
	IDs []BackupID
	// Cluster is the fingerprint by which a reader can tell that this cluster has signed it.
	Cluster string
	// Bytes is the size of its data files.
	Bytes   uint64
	LeftOut []LeftOut
	// Untidy says why its work folder could not be removed, if so. The archive is whole all the same.
	Untidy error
}

// LeftOut is a backup that a writing or an import has passed over.
type LeftOut struct {
	ID     BackupID `json:"id"`
	Source string   `json:"source"`
	Why    string   `json:"why"`
}

// writing is one run of WriteArchive.
type writing struct {
	*Client
	WrittenArchive
	record *api.Archive
	writer *archive.Writer

	waiting []*Listing
	// taken has the backups that were once their jobs' newest. lostOne says that one of those could not be held.
	taken   map[BackupID]bool
	lostOne bool
	flags   suspects
}

// WriteArchive copies backups into a folder of their own, sealed to a key that the cluster does not have. Each is held at both
// sites before anything of it is written, and stays so until RetireArchive, even if the writing fails. The same call then resumes.
func (c *Client) WriteArchive(ctx context.Context, name, dir string, options ArchiveOptions) (_ *WrittenArchive, failure error) {
	defer giveKind(&failure)
	if options.Recipient == nil || dir == "" {
		return nil, vault.Errorf(Invalid, "an archive needs a folder and a public key")
	}
	if err := cmp.Or(api.CheckArchiveName(name), policy.CheckPatterns(options.Sources)); err != nil {
		return nil, err
	}
	ctx, done := c.untilClosed(ctx)
	defer done()
	owner, err := archive.CheckFolder(dir)
	if err != nil {
		return nil, withKind(err)
	}
	if err := c.needArchives(ctx); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.checkSources(ctx, options.Sources), c.checkOwner(ctx, name, dir, owner)); err != nil {
		return nil, err
	}
	asked := &api.Archive{Name: name, Sources: options.Sources, All: options.All, Recipient: options.Recipient.Fingerprint}
	begun, err := c.changeArchive(ctx, api.WriteArchive, &api.ArchiveChange{Archive: asked})
	if err != nil {
		return nil, err
	}
	w := &writing{Client: c, record: begun.Archive, taken: map[BackupID]bool{}}
	if owner == nil && w.record.State != api.Archive_WRITING {
		return nil, vault.Errorf(Failed, "archive %q has been written already: choose another name, or retire that one", name)
	}
	if w.writer, err = archive.NewWriter(dir, w.record.Id, options.Recipient); err != nil {
		return nil, errUnfinished(name, err)
	}
	defer w.writer.Close()
	w.writer.Chunks, w.writer.Secret, w.writer.Progress = c.chunksOf, c.config.DedupSecret[:], options.Progress
	w.writer.Index.Buckets, w.Cluster = begun.Buckets, receipt.ClusterOf(c.config.Trust)
	if err := w.run(ctx); KindOf(err) == Locked { // no hold stands for these files, so they must not stay
		return nil, errors.Join(fmt.Errorf("%w, so what was written here has been removed", err), w.writer.Discard())
	} else if err != nil {
		return nil, errUnfinished(name, err)
	}
	w.Archive, w.Untidy = archiveOf(w.record), w.writer.Tidy()
	return &w.WrittenArchive, nil
}

func errUnfinished(name string, err error) error {
	return fmt.Errorf(`%w; archive %q is unfinished and may hold backups: repeat the command, or retire it`,
		midway(err), name)
}

// checkOwner refuses the folder of another unfinished archive, before the cluster records this one.
func (c *Client) checkOwner(ctx context.Context, name, dir string, owner []byte) error {
	if owner == nil {
		return nil
	}
	list, err := api.ListArchives.Call(ctx, c.anywhere(0).With(remote.Query), new(api.Empty))
	isOwner := func(a *api.Archive) bool { return a.Name == name && a.IsLive() && bytes.Equal(a.Id, owner) }
	if err != nil || slices.ContainsFunc(list.Archives, isOwner) {
		return err
	}
	return archive.ErrOthersFolder(dir)
}

// chunksOf reads a backup that is held, and so needs no lease.
func (c *Client) chunksOf(id BackupID) *fetch.Reader {
	return &fetch.Reader{Route: c.routeTo(id).With(remote.Reading), ID: id, Codec: c.codec, Cache: c.cache}
}

func (w *writing) run(ctx context.Context) error {
	if w.record.State != api.Archive_WRITING { // an earlier try has done all but tidy up
		if finished, err := w.writer.IsFinished(); err != nil {
			return err
		} else if !finished {
			return vault.Errorf(Locked, "archive %q has been finished in another folder", w.record.Name)
		}
		return w.eachHeld(ctx, w.record.Name, func(id BackupID, round uint32) error {
			if round == w.record.Round {
				w.IDs = append(w.IDs, id)
			}
			return nil
		})
	}
	if err := w.choose(ctx); err != nil {
		return err
	}
	index, digest, err := w.writer.Copy(ctx)
	if err != nil {
		return cmp.Or(w.checkNotRetired(ctx), err)
	}
	for _, file := range slices.Concat(w.writer.Index.Data, w.writer.Index.Trees) {
		w.Bytes += file.Size
	}
	written := &api.Archive{Name: w.record.Name, Round: w.record.Round, Digest: digest, Backups: uint64(len(w.IDs))}
	signed, err := w.changeArchive(ctx, api.WriteArchive, &api.ArchiveChange{Step: api.ArchiveChange_SIGN, Archive: written})
	if err != nil {
		return err
	}
	if signed.Seal.Authorities, err = w.config.Trust.MarshalText(); err != nil {
		return err
	}
	if err := w.writer.Finish(index, signed.Seal); err != nil {
		return err
	}
	finished, err := w.changeArchive(ctx, api.WriteArchive, &api.ArchiveChange{Step: api.ArchiveChange_FINISH, Archive: written})
	if err == nil {
		w.record = finished.Archive
	}
	return err
}

// checkNotRetired explains a backup that could no longer be read.
func (w *writing) checkNotRetired(ctx context.Context) error {
	_, err := api.HoldForArchive.Call(ctx, w.anywhere(0).With(remote.Query), &api.ArchiveHolds{Name: w.record.Name, Round: w.record.Round})
	if KindOf(err) == Locked {
		return err
	}
	return nil
}

// choose holds and lists the archive's backups. Whatever an earlier try has held is among them.
func (w *writing) choose(ctx context.Context) error {
	if err := w.nameParked(ctx); err != nil { // first, so that one which is committed meanwhile is not missed by both
		return err
	}
	for choice := range maxChoices {
		w.lostOne = false
		if err := w.chooseAmongListed(ctx, choice == 0); err != nil {
			return cmp.Or(w.checkNotRetired(ctx), err)
		}
		if !w.lostOne {
			return nil
		}
	}
	return vault.Errorf(Unavailable, "the sources' newest backups keep being removed")
}

// chooseAmongListed takes each job's newest backup and, if it is the first to look, all that do not depend on their jobs.
func (w *writing) chooseAmongListed(ctx context.Context, isFirst bool) error {
	jobs, settled := map[string]*Lines{}, w.writer.HasChosen()
	for l, err := range w.list(ctx, w.listRequest()) {
		if err != nil {
			return err
		}
		isHeld := slices.ContainsFunc(choose.ArchiveHolds(l), func(h *api.Hold) bool { return h.Archive == w.record.Name && h.Round == w.record.Round })
		unfit := w.whyUnfit(l, isHeld)
		switch hasJob := !w.record.All && !l.Independent; {
		case !policy.Matches(w.record.Sources, l.Source) || settled && !isHeld:
			continue
		case unfit != "" && isFirst:
			w.LeftOut = append(w.LeftOut, LeftOut{l.ID, l.Source, unfit})
			continue
		case unfit != "":
			continue
		case hasJob:
			jobs[l.Source] = cmp.Or(jobs[l.Source], new(Lines))
			jobs[l.Source].Add(l)
			if !isHeld || !isFirst {
				continue
			}
			w.taken[l.ID] = true
		case !isFirst:
			continue
		}
		if err := w.take(ctx, l); err != nil {
			return err
		}
	}
	var newest []*Listing
	for _, lines := range jobs {
		for _, line := range lines.All() {
			newest = append(newest, line.Newest()...)
		}
	}
	slices.SortFunc(newest, func(a, b *Listing) int { return a.Created.Compare(b.Created) })
	for _, l := range slices.DeleteFunc(newest, func(l *Listing) bool { return w.taken[l.ID] }) {
		w.taken[l.ID] = true
		if err := w.take(ctx, l); err != nil {
			return err
		}
	}
	return w.flush(ctx)
}

// whyUnfit says why a backup of its sources does not go into the archive, or nothing. isHeld is by this archive.
func (w *writing) whyUnfit(l *Listing, isHeld bool) string {
	// Otherwise archives that overlap would hand an overwritten object on for ever. Its keep ends as it is hidden.
	began, archives := dateOf(w.record.Created), len(l.Archives())
	isOver := !l.KeepUntil.IsZero() && l.KeepUntil.Before(began) && l.LockedUntil.Before(began)
	switch {
	case l.Damaged:
		return "it is damaged"
	case isOver && !isHeld && archives > 0 && archives == len(l.Holds):
		return "it has expired or been overwritten, and only another archive keeps it"
	}
	return ""
}

func (w *writing) listRequest() *api.ListRequest {
	if sources := w.record.Sources; len(sources) == 1 && vault.OneSource(sources[0]) {
		return &api.ListRequest{Source: sources[0]}
	}
	return new(api.ListRequest)
}

func (w *writing) nameParked(ctx context.Context) error {
	unshared, err := w.unshared(ctx, w.listRequest().Source, false)
	if err != nil {
		return err
	}
	for _, l := range unshared.Parked {
		if policy.Matches(w.record.Sources, l.Source) {
			w.LeftOut = append(w.LeftOut, LeftOut{l.ID, l.Source, "it is parked, and so not saved yet"})
		}
	}
	return nil
}

func (w *writing) take(ctx context.Context, l *Listing) error {
	if w.waiting = append(w.waiting, l); len(w.waiting) < api.MaxArchiveHolds {
		return nil
	}
	return w.flush(ctx)
}

// flush holds the waiting backups, and only then reads them.
func (w *writing) flush(ctx context.Context) error {
	waiting := w.waiting
	w.waiting = nil
	pasts, err := w.hold(ctx, waiting)
	if err != nil {
		return err
	}
	entries := make([]*archive.Entry, len(waiting))
	noting, reading := errgroup.WithContext(ctx)
	noting.SetLimit(notedAtOnce)
	for i, l := range waiting {
		if len(pasts[i].GetOrigin()) == 0 {
			w.LeftOut, w.lostOne = append(w.LeftOut, LeftOut{l.ID, l.Source, "it was removed before it could be held"}), w.lostOne || w.taken[l.ID]
			continue
		}
		noting.Go(func() (err error) {
			entries[i], err = w.note(reading, l.ID, pasts[i])
			return err
		})
	}
	if err := noting.Wait(); err != nil {
		return err
	}
	for i, e := range entries {
		if e == nil {
			continue
		}
		if err := w.add(ctx, waiting[i], e); err != nil {
			return err
		}
	}
	return nil
}

func (w *writing) hold(ctx context.Context, backups []*Listing) ([]*api.Past, error) {
	ids, pasts := make([]BackupID, len(backups)), make([]*api.Past, len(backups))
	for i, l := range backups {
		ids[i] = l.ID
	}
	return pasts, inTheirCells(ids, w.record, func(cell vault.CellID, request *api.ArchiveHolds, places []int) error {
		reply, err := api.HoldForArchive.Call(ctx, w.anywhere(cell).With(archiveCall), request)
		if err != nil {
			return err
		} else if len(reply.Pasts) != len(places) {
			return vault.Errorf(Failed, "cell %d sent a malformed answer about holds", cell)
		}
		for i, past := range reply.Pasts {
			pasts[places[i]] = past
		}
		return nil
	})
}

func (w *writing) note(ctx context.Context, id BackupID, past *api.Past) (*archive.Entry, error) {
	s, err := snapshot.Open(ctx, snapshot.Config{Cluster: w.cluster, Codec: w.codec, Cache: w.cache}, id)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	root, nodes := s.Root()
	if err := w.writer.Note(s.Context(), id, root, nodes); err != nil {
		return nil, fmt.Errorf("read backup %s: %w", id, s.Finish(err))
	}
	if past.Retagged != nil && s.Manifest.Object != nil {
		s.Manifest.Object.Tags, past.Retagged = past.Retagged.Tags, nil
	}
	return &archive.Entry{Past: past, Manifest: s.Manifest, LogicalBytes: s.Backup.LogicalBytes, Files: s.Backup.Files, Job: s.Backup.Job}, nil
}

func (w *writing) add(ctx context.Context, l *Listing, e *archive.Entry) error {
	if w.flags.mark(ctx, w.Client, l, e.Manifest.Image); l.MayBeSuspect {
		return vault.Errorf(Unavailable, "cell 0 did not say whether backup %s is flagged", l.ID)
	}
	e.Flagged = l.Suspect
	index := &w.writer.Index
	for _, hold := range e.Past.Holds {
		isSame := func(other *api.Hold) bool { return other.Name == hold.Name && other.Sources == hold.Sources }
		if hold.Sources != "" && !slices.ContainsFunc(index.SourceHolds, isSame) {
			index.SourceHolds = append(index.SourceHolds, hold)
		}
	}
	w.IDs = append(w.IDs, l.ID)
	w.LeftOut = slices.DeleteFunc(w.LeftOut, func(wasParked LeftOut) bool { return wasParked.ID == l.ID })
	return w.writer.Add(e)
}
