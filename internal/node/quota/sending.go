package quota

import (
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Chunks take space before any commit, and an upload need never commit. So each
// gateway also counts what a source has sent through it.
const (
	// recountAfter is how long a count is trusted while it says that there is room.
	recountAfter = time.Second
	// Uploads that came to nothing may have sent wasteAllowed quotas in wasteFor, by when cleanup has caught up.
	wasteAllowed = 4
	wasteFor     = time.Hour
	// maxUploads bounds those that a node remembers of one source.
	maxUploads = 20_000
	// A source that is at its quota may have slightBytes under way, or one part in slightPart of its quota.
	// So it hears from its commit whether a name that is saved once has the same bytes.
	slightBytes = 1 << 20
	slightPart  = 16
)

type sender struct {
	mu      sync.Mutex
	uploads map[vault.BackupID]*sent
	counted time.Time
	// As of counted, and since then for open.
	stored, open, wasted uint64

	logged uint64 // by uploads that are not committed
}

type sent struct {
	bytes, logged uint64
	last          time.Time
}

func (s *Service) sender(source string) *sender {
	from, known := s.senders.Get(source)
	if !known {
		from = &sender{uploads: map[vault.BackupID]*sent{}}
		if rival, lost, _ := s.senders.PeekOrAdd(source, from); lost {
			from = rival
		}
	}
	return from
}

// Admit fails as Full if an upload may not store this many more bytes.
func (s *Service) Admit(u *catalog.Upload, bytes int) error {
	limit := s.limitOf(u)
	if limit == 0 {
		return nil
	}
	if err := s.checkCell(u, 0); err != nil {
		return err
	}
	from := s.sender(u.Source)
	from.mu.Lock()
	defer from.mu.Unlock()
	fits := func() bool {
		underWay := from.open + uint64(bytes)
		return from.stored+underWay <= limit || underWay <= min(slightBytes, limit/slightPart)
	}
	if time.Since(from.counted) > recountAfter || !fits() {
		s.recount(u.Source, from)
	}
	switch {
	case !fits():
		return s.note(u.Source, limit, overQuota(u.Source, limit, from.stored))
	case from.wasted/wasteAllowed >= limit:
		return s.note(u.Source, limit,
			refuse("source %q has lately sent %d times its quota in backups that failed: try again in an hour", u.Source, wasteAllowed))
	}
	from.heard(u.ID()).bytes += uint64(bytes)
	from.open += uint64(bytes)
	return nil
}

// AdmitEntry fails as Full if an upload may not put a record and this many more bytes in the log. A source
// that is at its quota may, since that is also how it learns that a backup was not made.
func (s *Service) AdmitEntry(u *catalog.Upload, bytes int) error {
	limit := s.limitOf(u)
	if limit == 0 {
		return nil
	}
	from := s.sender(u.Source)
	from.mu.Lock()
	defer from.mu.Unlock()
	if time.Since(from.counted) > recountAfter {
		s.recount(u.Source, from)
	}
	upload := from.uploads[u.ID()]
	if from.logged/wasteAllowed >= limit || upload == nil && len(from.uploads) >= maxUploads {
		return s.note(u.Source, limit,
			refuse("source %q has lately begun more backups that it did not commit than its quota allows: try again in an hour", u.Source))
	}
	if upload == nil {
		bytes += recordBytes
	}
	from.heard(u.ID()).logged += uint64(bytes)
	from.logged += uint64(bytes)
	return nil
}

func (from *sender) heard(id vault.BackupID) *sent {
	if from.uploads[id] == nil {
		from.uploads[id] = new(sent)
	}
	from.uploads[id].last = time.Now()
	return from.uploads[id]
}

func (s *Service) recount(source string, from *sender) {
	state, release := s.config.Log.Snapshot()
	defer release()
	from.counted, from.stored = time.Now(), catalog.GetAccount(state, source).AtLeast+catalog.ParkedBytes(state, source)
	if api.IsBucket(source) {
		from.stored -= min(from.stored, catalog.ChargedTwice(state, source, nil, nil))
	}
	from.open, from.wasted, from.logged = 0, 0, 0
	for id, upload := range from.uploads {
		switch {
		case catalog.GetUpload(state, id) != nil:
			from.open, from.logged = from.open+upload.bytes, from.logged+upload.logged
			continue
		case time.Since(upload.last) > wasteFor, catalog.WasRemoved(state, id): // that was committed, and did not fail
			delete(from.uploads, id)
			continue
		}
		// What a backup sent beyond its own chunks is waste too.
		kept := uint64(0)
		if b := catalog.GetReadable(state, id); b != nil {
			kept = 2*b.Charge.GetWhole() + recordBytes // a batch may have been sent twice
			upload.logged = 0
		}
		if from.logged += upload.logged; upload.bytes <= kept && upload.logged == 0 {
			delete(from.uploads, id)
			continue
		}
		from.wasted += upload.bytes - min(kept, upload.bytes)
	}
}
