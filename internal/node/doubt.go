package node

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/doubt"
)

const doubtWarning = "the disk is not the one that was there before, or has lacked shards, and no erasure reaches the " +
	"former one: if this is the right disk and that is gone for good, run lockvault node accept-disk"

// openDoubt finds out whether the node's folders are those that it last ran on. They must exist.
// Call it before the cell runs, which fills an empty log.
func (n *node) openDoubt() {
	n.doubt = doubt.Open(doubt.Config{
		FS: n.host.FS, Folders: []string{n.config.DataDir, n.keyDir()}, Mark: n.mark, Logger: n.logger,
		Lacking: n.cell.Applied() == 0 || n.hadNoSlots || n.isBehindOwnMark(),
	})
	n.start(doubt.NewWitness(n.doubt, n.peers, n.server, n.config.DataDir).Run)
	n.jobs = append(n.jobs, func(ctx context.Context) error {
		n.doubt.Run(ctx, n.loggedRunTime)
		return nil
	})
	n.reporters = append(n.reporters, func(report *api.NodeReport) {
		if report.Doubt = n.doubt.ID(); report.Doubt != 0 {
			report.Warnings = append(report.Warnings, doubtWarning)
		}
	})
	api.AcceptDisk.Handle(n.server, n.acceptDisk)
}

// isBehindOwnMark reports whether the node has once applied more packs than its log has now, as on an old copy of its
// disk. Packs are the one count in the mark that no other node raises.
func (n *node) isBehindOwnMark() (behind bool) {
	// After a crash the last commands may not be known as committed, and each registers one pack at most.
	slack := n.cell.UnappliedAtStart(rsm.Packdir)
	n.cell.View(func(state rsm.Reader) { behind = rebuild.PackCount(state)+slack < n.mark.Value().Packs })
	return behind
}

func (n *node) loggedRunTime() (elapsed time.Duration) {
	n.cell.View(func(state rsm.Reader) { elapsed = time.Duration(catalog.Now(state).RunTime) })
	return elapsed
}

// acceptDisk makes the entry in the audit trail first, since the word lets repair destroy shards.
func (n *node) acceptDisk(ctx context.Context, from *vault.Identity, request *api.AcceptDiskRequest) (*api.Empty, error) {
	if request.Doubt != 0 && request.Doubt == n.doubt.ID() {
		event := &catalog.Event{Action: "accept-disk", By: from.Name, Detail: n.peers.Self().Name}
		if err := n.twin.Note(ctx, request.Doubt, event); err != nil {
			return nil, err
		}
	}
	return new(api.Empty), n.doubt.Accept(request.Doubt)
}
