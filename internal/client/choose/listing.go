package choose

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Listing describes a backup. Its dates are by the servers' clocks, and zero for none.
type Listing struct {
	ID     vault.BackupID
	Source string
	// Job is the name of the job that made it, or empty. For a backup from before 0.8.0 it may be known only along with Details.
	Job string
	// Unconfirmed means that the site which answered has yet to hear that the other has committed or removed it too.
	Unconfirmed bool
	// Parked means that only the site where it began has it, so it is not saved. AwaitsOfficer means that it stays so
	// until it is admitted or erased, since the other site had revoked its credential.
	Parked, AwaitsOfficer bool
	// Unparked is when it was committed, if it had been parked.
	Unparked time.Time
	// Clashes means that it was parked to be saved once, and that another backup has other bytes under its name.
	Clashes bool
	// Alone means that the site which answered was out of touch with the other.
	Alone bool
	// Copying means that it is saved, and that the site which answered has yet to copy its key or its data, or to copy them again.
	Copying             bool
	LogicalBytes, Files uint64
	// Incomplete means that some files could not be read; Damaged, that stored data was lost.
	Incomplete, Damaged             bool
	Created, LockedUntil, KeepUntil time.Time
	Holds                           []Hold
	// Suspect marks an image that was saved by a dirty bitmap which was later found to have missed a write, so that
	// some ranges may hold older bytes. It is set only along with Details, and for ReadOptions.Opened.
	Suspect bool
	// MayBeSuspect says that it was saved by a dirty bitmap, and that the cluster gave no answer about its flags.
	MayBeSuspect bool
	// ShrunkFrom, if not 0, is the size of its series' last backup that had not shrunk. This one is under half of it.
	ShrunkFrom uint64
	// Churn is nil if it was compared with nothing. Unusual means that it replaced far more than its job usually does, as after ransomware.
	Churn   *Churn
	Unusual bool
	// Doubtful means that it may be bad, although it raised no alarm. One example is a disk that was wiped or trimmed.
	Doubtful bool
	// Alarmed is the date of its series' last unusual backup so far, for 30 days. That one may have been erased.
	Alarmed time.Time
	// Series is equal for a source's backups of the same paths. It is 0 for those of releases up to 0.5.0.
	Series uint32
	// omits has a tag for each thing that it is known to leave out of those paths.
	omits policy.Omissions
	// readFilters are the filters of one that has no line, once the nodes have read them from its manifest.
	readFilters policy.Omissions
	// Independent means that no backup of another name takes its place: it was saved once, or is an S3 object.
	Independent bool
	// JobUnknown means that some job may have made it, although Job is empty. Records say so only after "upgrade finish".
	JobUnknown bool
	// DeleteMarker means that it only records the deletion of an S3 object.
	DeleteMarker bool
	// line and place are nil where its record lacks them. See Lines.
	line  *api.Line
	place *api.LinePlace
	// streamJob tells apart two jobs' streams of one name, where their records are too old to. See NameOlderJobs.
	streamJob string
	// replacedSince is as in api.Churn.ReplacedSince.
	replacedSince time.Time
	// Took is how long the source was read, if its program said. DatedEarly is set if the sites' clocks were over a day apart,
	// so that the earlier gave Created, while the source's agreed with the later. Both rest on the source's clock.
	Took, DatedEarly time.Duration
	// SourceSince is when the source first backed up. It is zero if no earlier backup was left when this one was made.
	SourceSince time.Time
	// Imported is when it came into this cluster, if it is from an archive or from another tool's history.
	Imported time.Time
	// archives are those of its holds that are archives'.
	archives []*api.Hold
	// Details is nil unless they were asked for, and the credential may read the backup.
	Details *Details

	// seriesBefore is the date of its series' last backup before it, if the source saved something else in between.
	seriesBefore time.Time
	// leftOut is that of its page, if it is the first of an abridged one.
	leftOut []*api.LeftOut
}

// Hold is a legal hold. While one stands, a backup can neither be erased nor expire.
type Hold struct {
	Name, Reason, PlacedBy string
	Placed                 time.Time
	// Sources is set for a hold on a whole source: its name, or the start of several followed by *.
	Sources string
}

func dateOf(unixMilli int64) time.Time {
	if unixMilli == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilli).UTC()
}

func milliOf(date time.Time) int64 {
	if date.IsZero() {
		return 0
	}
	return date.UnixMilli()
}

// ListingOf reads what a node has sent.
func ListingOf(b *api.Backup) (*Listing, error) {
	id, err := vault.ID16[vault.BackupID](b.GetId())
	if err != nil {
		return nil, vault.Errorf(vault.Failed, "a node described a backup wrongly: %v", err.Error())
	}
	l := &Listing{
		ID: id, Source: b.Source, Unconfirmed: b.Unconfirmed, LogicalBytes: b.LogicalBytes, Files: b.Files,
		Incomplete: b.Incomplete, Damaged: b.Damaged, Copying: b.Copying, ShrunkFrom: b.ShrunkFrom,
		Created: dateOf(b.Created), LockedUntil: dateOf(b.LockedUntil), KeepUntil: dateOf(b.KeepUntil),
		Took: time.Duration(b.Timing.GetTook()) * time.Millisecond, DatedEarly: time.Duration(b.Timing.GetDatedEarly()) * time.Millisecond,
		SourceSince: dateOf(b.Timing.GetSourceSince()), Series: b.Series, omits: b.Omits, seriesBefore: dateOf(b.Timing.GetSeriesBefore()),
		Churn: churnOf(b.Churn), Unusual: b.Churn.GetUnusual(), Alarmed: dateOf(b.Churn.GetAlarmed()), replacedSince: dateOf(b.Churn.ReplacedSince()),
		Independent: b.Independent || api.IsBucket(b.Source),
		Parked:      b.Parked, AwaitsOfficer: b.AwaitsOfficer, Unparked: dateOf(b.Unparked), Clashes: b.Clashes,
		Job: b.Job, Doubtful: b.Doubtful, DeleteMarker: b.DeleteMarker, line: b.Line, place: b.Place, readFilters: b.ReadFilters,
	}
	l.JobUnknown = l.Job == "" && !l.Independent && len(b.Line.GetSeriesRest()) == 0
	// A node of 0.7.0 lists no line. Its omissions also have the unread folders, so at worst they show a job too many.
	if l.line == nil && len(l.omits) > 0 && !l.Independent {
		l.line = &api.Line{Series: l.Series, Filters: l.omits}
	}
	for _, h := range b.Holds {
		if l.Holds = append(l.Holds, HoldOf(h)); h.Archive != "" {
			l.archives = append(l.archives, h)
		}
	}
	l.Imported = dateOf(b.Imported)
	return l, nil
}

// HoldOf reads what a node has sent.
func HoldOf(h *api.Hold) Hold {
	return Hold{Name: h.Name, Reason: h.Reason, PlacedBy: h.PlacedBy, Placed: dateOf(h.Placed), Sources: h.Sources}
}

// Archives returns the names of those that have a copy of the backup.
func (l *Listing) Archives() (names []string) {
	for _, hold := range l.archives {
		names = append(names, hold.Archive)
	}
	return names
}

// ArchiveHolds returns those of a backup's holds that are archives'.
func ArchiveHolds(l *Listing) []*api.Hold { return l.archives }

// SwapLeftOut gives a listing what its abridged page has left out, and returns what it had.
func SwapLeftOut(l *Listing, leftOut []*api.LeftOut) (had []*api.LeftOut) {
	had, l.leftOut = l.leftOut, leftOut
	return had
}

// Churn is how a backup differs from the last one of its job, as the servers counted it.
type Churn struct {
	// NewBytes are the bytes of its files that are in chunks which that one lacks. ChangedFiles have some.
	NewBytes, ChangedFiles uint64
}

func churnOf(c *api.Churn) *Churn {
	if c == nil {
		return nil
	}
	return &Churn{NewBytes: c.NewBytes, ChangedFiles: c.ChangedFiles}
}

// Whole reports whether a backup is neither shrunk nor damaged. It may still be incomplete.
func (l *Listing) Whole() bool { return l.ShrunkFrom == 0 && !l.Damaged }
