package settings

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
)

// Each message that says which map its sender has also says which records, and whoever lacks any pulls them from the
// sender. So all that Fresh, Confirm and Spread promise of the map holds for the node's copy of the records too (R20).

// notice says what this node has.
func (s *Service) notice() *Notice {
	notice := noticeOf(s.Map())
	notice.Records = s.config.Records.Vector()
	return notice
}

// withRecords completes a reply.
func (s *Service) withRecords(reply *FetchReply) *FetchReply {
	reply.Records, reply.Node = s.config.Records.Vector(), s.config.Peers.Self().Id
	return reply
}

// pullRecords comes after the map has been taken, which may be the first to list the node.
func (s *Service) pullRecords(ctx context.Context, from vault.NodeID, theirs *record.Vector) error {
	if s.config.Records.Vector().Covers(theirs) {
		return nil
	}
	if err := s.config.Records.Pull(ctx, s.config.Peers.Node(from)); err != nil {
		return err
	}
	if !s.config.Records.Vector().Covers(theirs) {
		return vault.Errorf(vault.Unavailable, "node %d no longer has the records that it named", from)
	}
	return nil
}
