package twin

import (
	"context"

	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Protection returns a function that says why this site would refuse to erase a backup now,
// or nil. It also makes this node's next read linearizable.
func (s *Service) Protection(ctx context.Context) (func(*catalog.Backup) *catalog.Refusal, error) {
	here, err := s.probe(ctx, &ProbeRequest{Tick: true})
	if err != nil {
		return nil, err
	}
	erasure := &catalog.Intent{Action: catalog.Action_ERASE}
	s.stamp(erasure, here, here)
	return func(b *catalog.Backup) *catalog.Refusal {
		return view(s, func(r kv.Reader) *catalog.Refusal { return catalog.Check(r, b, erasure) })
	}, nil
}

// BeginReplacement opens an upload, at the original's home, whose parent is the original
// and whose commit takes the original's date and retention. tag names what it leaves out.
func (s *Service) BeginReplacement(ctx context.Context, original *catalog.Backup, tag []byte) (*catalog.Upload, error) {
	return s.begin(ctx, s.uploadID(new(api.BeginRequest)), &catalog.Begin{
		Upload: &catalog.Upload{Source: original.Source, Replaces: &catalog.Replaces{Original: original.Id, Tag: tag}},
	})
}

// Carry drives a change to its end, at the backup's home. Its errors are those of a client's change.
func (s *Service) Carry(ctx context.Context, change *Change) (*api.ChangeReply, error) {
	return s.serveChange(ctx, nil, change)
}
