package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/archive"
	"github.com/lockvault/lockvault/internal/client/backup"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// importsAtOnce backups are imported side by side, as far as importBytes allows. One that is as large goes by itself.
	importsAtOnce, importBytes = 32, 96 << 20
	// An import's buffers weigh leastImportBytes at least, and each of its files entryBytes more.
	leastImportBytes, entryBytes = 3 << 20, 1 << 10
)

// ImportOptions adjust ImportArchive.
type ImportOptions struct {
	// As is the archive's name in this cluster, if another has its own.
	As string
	// Progress, if set, gets the count of backups that are done, and of all.
	Progress func(done, total uint64)
}

// ImportedArchive is what ImportArchive has done.
type ImportedArchive struct {
	*Archive
	// Added are new to the cluster, and Present it had already. Both now have the archive's hold.
	Added, Present []ImportedBackup
	Refused        []LeftOut
	// Others are the archives that had copies of these backups too, as it was written. This cluster does not hold for those.
	Others []string
}

// ImportedBackup is a backup's ID in the archive and in the cluster. Both start alike.
type ImportedBackup struct {
	From BackupID `json:"from"`
	ID   BackupID `json:"id"`
}

// importing is one run of ImportArchive.
type importing struct {
	*Client
	ImportOptions
	reader *archive.Reader
	begun  *api.ArchiveReply

	mu sync.Mutex // guards the rest, and Progress
	ImportedArchive
	firstRefusal error
}

// ImportArchive adds an archive's backups to the cluster, with their dates, their holds and what is left of their locks, and
// holds them until the archive is retired here. One that the cluster has already only gains what it lacks of those.
// If some are refused, the rest are still imported, and the result comes with an error. That is of kind Locked if
// all of those were erased here, and otherwise Incomplete, or Failed if none is in the cluster.
// After Unknown the same call resumes.
func (c *Client) ImportArchive(ctx context.Context, from *ArchiveFolder, options ImportOptions) (_ *ImportedArchive, failure error) {
	defer giveKind(&failure)
	ctx, done := c.untilClosed(ctx)
	defer done()
	name, index := cmp.Or(options.As, from.Name), from.reader.Index
	if err := cmp.Or(api.CheckArchiveName(name), c.needArchives(ctx)); err != nil {
		return nil, err
	}
	begin := &api.ArchiveChange{Archive: &api.Archive{Name: name}, Seal: from.reader.Seal, Buckets: index.Buckets, SourceHolds: index.SourceHolds}
	begun, err := c.changeArchive(ctx, api.ImportArchive, begin)
	if err != nil {
		return nil, err
	}
	i := &importing{Client: c, ImportOptions: options, reader: from.reader, begun: begun}
	if err = i.run(ctx); err == nil {
		begun, err = c.changeArchive(ctx, api.ImportArchive, &api.ArchiveChange{Step: api.ArchiveChange_FINISH, Archive: begun.Archive})
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the import of archive %q is unfinished: repeat the command", midway(err), name)
	}
	i.Archive = archiveOf(begun.Archive)
	return &i.ImportedArchive, i.outcome(from.Backups)
}

// outcome returns the error of an import that has come to its end, if it has refused anything.
func (i *importing) outcome(total uint64) error {
	kind, done := Incomplete, len(i.Added)+len(i.Present)
	switch {
	case i.firstRefusal == nil:
		return nil
	case KindOf(i.firstRefusal) == Locked:
		kind = Locked
	case done == 0:
		kind = Failed
	}
	return vault.Errorf(kind, "%d of the archive's %d backups are in the cluster: %v",
		done, total, i.firstRefusal.Error())
}

// run imports each source's backups in their order, so that a policy sees them come as their first cluster did.
func (i *importing) run(ctx context.Context) error {
	imports, ctx := errgroup.WithContext(ctx)
	imports.SetLimit(importsAtOnce)
	room, last := semaphore.NewWeighted(importBytes), map[string]chan struct{}{}
	for e, lost := range i.reader.Entries() {
		if lost != nil {
			i.refuse(nil, lost)
			continue
		}
		weight := int64(min(min(e.LogicalBytes, importBytes)*3+min(e.Files, importBytes)*entryBytes+leastImportBytes, importBytes))
		if room.Acquire(ctx, weight) != nil {
			break
		}
		var before chan struct{}
		done := make(chan struct{})
		if !e.Past.Independent {
			before, last[e.Past.Source] = last[e.Past.Source], done
		}
		imports.Go(func() error {
			defer room.Release(weight)
			defer close(done)
			if before != nil {
				<-before
			}
			return i.importOne(ctx, e)
		})
	}
	stopped := context.Cause(ctx)
	return cmp.Or(imports.Wait(), stopped)
}

// importOne fails only if the others cannot be expected to do better.
func (i *importing) importOne(ctx context.Context, e *archive.Entry) error {
	past := e.Past.CloneVT()
	past.Archive, past.Round, past.AskedAt = i.begun.Archive.Name, i.begun.Archive.Round, time.Now().UnixMilli()
	b, err := i.adopt(ctx, past, nil)
	added := false
	if KindOf(err) == NotFound {
		b, added, err = i.add(ctx, e, past)
	}
	if err == nil && e.Flagged {
		err = (&imageFlags{client: i.Client, source: past.Source}).add(ctx, e.Manifest.Image.GetChain())
	}
	switch kind := KindOf(err); {
	case err == nil:
		i.note(e, b, added)
	case ctx.Err() == nil && (kind == Locked || kind == Damaged || kind == Invalid || kind == Failed):
		i.refuse(e, err)
	default:
		return fmt.Errorf("import backup %s: %w", e.ID(), err)
	}
	return nil
}

func (i *importing) adopt(ctx context.Context, past *api.Past, saved []byte) (*api.Backup, error) {
	b, err := api.Adopt.Call(ctx, i.anywhere(0).With(archiveCall), &api.AdoptRequest{Past: past, Backup: saved})
	if err == nil {
		_, err = vault.ID16[BackupID](b.Id)
	}
	return b, err
}

func (i *importing) add(ctx context.Context, e *archive.Entry, past *api.Past) (_ *api.Backup, added bool, _ error) {
	s, err := i.reader.Snapshot(ctx, e)
	if err != nil {
		return nil, false, err
	}
	defer s.Close()
	copied := &backup.Copy{From: s, Manifest: e.Manifest.CloneVT()}
	if object := copied.Manifest.Object; object != nil {
		at := slices.IndexFunc(i.begun.Buckets, func(b *api.Bucket) bool { return b.Source() == past.Source })
		if at < 0 {
			return nil, false, vault.Errorf(Failed, "neither the archive nor the cluster has its bucket")
		}
		copied.Cell, object.Condition, object.Upload = new(vault.CellID(i.begun.Buckets[at].Cell)), nil, nil
	}
	made, err := backup.Run(ctx, &backup.Job{
		Cluster: i.cluster, Codec: i.codec, Cache: i.cache, Source: past.Source, Past: past, Copy: copied,
		Once: past.Independent && !past.Clashes && copied.Cell == nil,
	})
	switch {
	case KindOf(err) == Failed: // an earlier try's commit may have been under way
		if b, absent := i.adopt(ctx, past, nil); absent == nil {
			return b, false, nil
		}
		return nil, false, err
	case err != nil:
		return nil, false, err
	case made.AlreadySaved:
		b, err := i.adopt(ctx, past, made.ID[:])
		return b, false, err
	}
	return &api.Backup{Id: made.ID[:]}, true, nil
}

func (i *importing) note(e *archive.Entry, b *api.Backup, added bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	id := BackupID(b.Id)
	if added {
		i.Added = append(i.Added, ImportedBackup{e.ID(), id})
	} else {
		i.Present = append(i.Present, ImportedBackup{e.ID(), id})
	}
	// This goes by what the cluster has, since an earlier run may have added the backup and said nothing.
	for _, hold := range e.Past.Holds {
		isOther := hold.Archive != "" && hold.Archive != i.reader.Seal.Archive.Name
		isWriter := id == e.ID() // which knows of all its archives
		isHeld := slices.ContainsFunc(b.Holds, func(own *api.Hold) bool { return own.Archive == hold.Archive })
		if isOther && !isWriter && !isHeld && !slices.Contains(i.Others, hold.Archive) {
			i.Others = append(i.Others, hold.Archive)
		}
	}
	i.tell()
}

// refuse takes a nil entry for a lost catalog.
func (i *importing) refuse(e *archive.Entry, why error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if e != nil {
		i.Refused = append(i.Refused, LeftOut{e.ID(), e.Past.Source, why.Error()})
		why = fmt.Errorf("backup %s was not imported: %w", e.ID(), why)
	}
	if i.firstRefusal == nil || KindOf(i.firstRefusal) == Locked && KindOf(why) != Locked { // an erasure is the one refusal that needs no mending
		i.firstRefusal = why
	}
	i.tell()
}

func (i *importing) tell() {
	if i.Progress != nil {
		i.Progress(uint64(len(i.Added)+len(i.Present)+len(i.Refused)), i.begun.Archive.Backups)
	}
}

// date asks for the approval of a backup that comes from another tool's history, before anything is read.
func (c *Client) date(ctx context.Context, job *backup.Job, taken time.Time) error {
	if err := c.needArchives(ctx); err != nil {
		return err
	}
	origin := vault.NewBackupID(0, 0, time.Now().UnixMilli(), rand.Uint64())
	job.Past = &api.Past{Origin: origin[:], Source: job.Source, Created: taken.UnixMilli()}
	_, err := api.AskToDate.Call(ctx, c.anywhere(0).With(archiveCall), job.Past)
	if self, unread := c.config.Identity(); KindOf(err) == Denied && unread == nil && !self.Has(api.Custodians) {
		return vault.Errorf(Denied, "a machine's credential cannot date a backup: that needs the admin or the compliance role too")
	}
	return err
}
