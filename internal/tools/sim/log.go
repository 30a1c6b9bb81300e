package sim

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	cells "github.com/lockvault/lockvault/internal/log/cell"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
)

// The names of steps that are commands.
const (
	openGroup    = "its opening"
	commitGroup  = "its commit"
	otherCommand = "another command"
)

// log is the product's, made as unkind as rsm.Log allows: a command may apply late, again, or unheard.
type log struct {
	*cells.Cell
	p *process
}

// OpenCell implements node.Rig.
func (p *process) OpenCell(config cells.Config) (node.Cell, error) {
	for machine, apply := range config.Machines {
		config.Machines[machine] = p.observe(machine, apply)
	}
	opened, err := cells.Open(config)
	p.log = &log{opened, p}
	return p.log, err
}

// Run implements node.Cell.
func (l *log) Run(ctx context.Context) error {
	err := l.Cell.Run(ctx)
	if errors.Is(err, cells.ErrLifeOver) {
		l.p.startAgain()
	}
	return err
}

type notingWriter struct {
	rsm.Writer
	wrote bool
}

func (w *notingWriter) Set(key, value []byte) { w.wrote = true; w.Writer.Set(key, value) }
func (w *notingWriter) Delete(key []byte)     { w.wrote = true; w.Writer.Delete(key) }

// observe traces and checks each command at the first node to apply it.
func (p *process) observe(machine rsm.Machine, apply rsm.Apply) rsm.Apply {
	return func(store rsm.Writer, at *rsm.Entry, command []byte) ([]byte, error) {
		// What a node replays, or has held back across old disks, may be of a history that its cell has left.
		follows := p.current() || p.listening.Load() && p.bornIn == p.cell.era.Load()
		if last := p.cell.applied.Load(); at.Index > last && follows && !p.dead.Load() && p.cell.applied.CompareAndSwap(last, at.Index) {
			p.firstAt = at.Index
		}
		if p.firstAt != at.Index {
			return apply(store, at, command)
		}
		noting := &notingWriter{Writer: store}
		result, err := apply(noting, at, command)
		p.count("commands")
		logged := described{machine, bytes.Clone(command)}
		p.cell.remember(logged)
		p.note("%v logs %d: %v: %v", p.cell, at.Index, logged, err)
		if err != nil && noting.wrote {
			p.fail(history.TrueAnswers, "%v changed its state for a command that it refused: %v", p.cell, err)
		}
		return result, err
	}
}

func (l *log) Propose(ctx context.Context, machine rsm.Machine, command []byte) ([]byte, error) {
	p, name, c := l.p, otherCommand, decode(machine, command)
	if own := len(c.Id) > 0 && vault.BackupID(c.Id).Home() == p.cell.site; own && c.GetOpenGroup() != nil {
		name = openGroup
		l.countOpening(c.GetOpenGroup())
	} else if c.GetCommitGroup() != nil {
		name, command = commitGroup, l.beforeCommit(c)
	} else if batch := c.GetBatch().GetCommands(); len(batch) > 1 && batch[0].GetCommit() != nil {
		p.count("groups of uploads")
	} else if len(batch) > 0 && batch[0].GetRefile() != nil {
		p.count("refsets refiled")
	}
	if name != otherCommand {
		p.groupAt.Store(int64(time.Since(p.began)))
		defer func() { p.groupAt.Store(int64(time.Since(p.began))) }()
	}
	return p.step(ctx, name, func() ([]byte, error) {
		propose := func(command []byte) ([]byte, error) { return l.propose(ctx, machine, command) }
		if p.bug.propose != nil {
			return p.bug.propose(p, machine, command, propose)
		}
		return propose(command)
	})
}

// decode returns an empty command for any but the catalog's.
func decode(machine rsm.Machine, command []byte) *catalog.Command {
	c := new(catalog.Command)
	if machine == rsm.Catalog {
		must(0, c.UnmarshalVT(command[1:]))
	}
	return c
}

func (l *log) propose(ctx context.Context, machine rsm.Machine, command []byte) ([]byte, error) {
	if l.p.befalls(l.p.late) {
		l.p.count("commands: late and unheard")
		l.proposeLater(machine, command)
		return nil, vault.Errorf(vault.Unknown, "the leader has fallen silent")
	}
	result, err := l.Cell.Propose(ctx, machine, command)
	if kind := vault.KindOf(err); kind != vault.Unavailable && kind != vault.Busy && l.p.befalls(l.p.repeated) {
		l.p.count("commands: repeated")
		l.proposeLater(machine, command)
	}
	return result, err
}

func (l *log) proposeLater(machine rsm.Machine, command []byte) {
	w, era, command := l.p.world, l.p.cell.era.Load(), bytes.Clone(command)
	w.background.Go(func() {
		time.Sleep(w.lateness())
		mates := l.p.cell.machines
		if p := mates[w.intN(int64(len(mates)))].serving(); p != nil && p.cell.era.Load() == era {
			_, _ = p.log.Cell.Propose(p.life, machine, command) // nobody waits for it
		}
	})
}

func (l *log) countOpening(open *catalog.OpenGroup) {
	l.p.count("groups")
	l.p.add("groups: members", len(open.Members))
	l.View(func(state rsm.Reader) {
		for _, member := range open.Members {
			if len(member.Parent) > 0 && catalog.WasRemoved(state, vault.BackupID(member.Parent)) {
				l.p.count("groups: parent removed before the opening")
			}
		}
	})
}

// beforeCommit returns a group's commit, now and then with a member that the log will refuse.
func (l *log) beforeCommit(c *catalog.Command) []byte {
	members := c.GetCommitGroup().Members
	l.View(func(state rsm.Reader) {
		u := catalog.GetUpload(state, vault.BackupID(c.Id))
		if u == nil {
			l.p.count("groups: ended before their commit")
			return
		}
		if vault.Cycle(u.Epoch) < catalog.Epoch(state) {
			l.p.count("groups: epoch moved before the commit")
		}
		for _, member := range members {
			if catalog.WasRemoved(state, u.Group.Parent(int(member.Place))) {
				l.p.count("groups: parent removed before the commit")
			}
		}
	})
	if len(members) > 1 && l.p.befalls(0.1) {
		l.p.count("groups: one member refused by the log")
		members[l.p.intN(int64(len(members)))].Commit.Checkpoints = 1
	}
	return c.Encode()
}
