package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/archive"
	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

type (
	// ArchiveRecipient is the public key that an archive is sealed to.
	ArchiveRecipient = archive.Recipient
	// ArchiveKey is the private key that opens one.
	ArchiveKey = archive.Key
)

// GenerateArchiveKey writes a new private key to path, and its public key to path + ".pub". It replaces no file.
func GenerateArchiveKey(path string) (_ *ArchiveRecipient, failure error) {
	defer giveKind(&failure)
	return archive.GenerateKey(path)
}

// ReadArchiveRecipient reads a public key's file.
func ReadArchiveRecipient(path string) (_ *ArchiveRecipient, failure error) {
	defer giveKind(&failure)
	return archive.ReadRecipient(path)
}

// ReadArchiveKey reads a private key's file.
func ReadArchiveKey(path string) (_ *ArchiveKey, failure error) {
	defer giveKind(&failure)
	return archive.ReadKey(path)
}

// Archive describes a copy of some backups that exists outside the cluster. They are held until it is retired.
type Archive struct {
	Name string `json:"name"`
	// State is "writing", "written", "importing", "retiring" or "retired". The first, third and fourth mean that a command has yet to end.
	State   string   `json:"state"`
	Sources []string `json:"sources"`
	// All means that it has all their backups, and not only each job's newest.
	All bool `json:"all"`
	// Recipient is the fingerprint of its key, and Digest that of its index. The latter is empty until it is written.
	Recipient string    `json:"recipient"`
	Digest    string    `json:"digest"`
	Backups   uint64    `json:"backup_count"`
	Created   time.Time `json:"created"`
	By        string    `json:"by"`
	Imported  time.Time `json:"imported,omitzero"`
	Retired   time.Time `json:"retired,omitzero"`
	RetiredBy string    `json:"retired_by,omitempty"`
}

var archiveStates = map[api.Archive_State]string{
	api.Archive_WRITING: "writing", api.Archive_WRITTEN: "written", api.Archive_RETIRING: "retiring", api.Archive_RETIRED: "retired",
}

func archiveOf(a *api.Archive) *Archive {
	state := archiveStates[a.State]
	if a.Importer != "" {
		state = "importing"
	}
	return &Archive{
		Name: a.Name, State: state, Sources: a.Sources, All: a.All, Recipient: a.Recipient, Digest: hex.EncodeToString(a.Digest),
		Backups: a.Backups, Created: dateOf(a.Created), By: a.By, Imported: dateOf(a.Imported), Retired: dateOf(a.Retired), RetiredBy: a.RetiredBy,
	}
}

// Archives returns the last use of each name, oldest first.
func (c *Client) Archives(ctx context.Context) (_ []*Archive, failure error) {
	defer giveKind(&failure)
	all := []*Archive{}
	if known, err := c.knowsArchives(ctx); !known {
		return all, err
	}
	list, err := api.ListArchives.Call(ctx, c.anywhere(0).With(remote.Query), new(api.Empty))
	for _, a := range list.GetArchives() {
		all = append(all, archiveOf(a))
	}
	return all, err
}

// knowsArchives reports whether every node does. One of 0.7.0 would pass over a backup's date.
func (c *Client) knowsArchives(ctx context.Context) (bool, error) {
	if c.cluster.Map().Level() >= vault.LineLevel {
		return true, nil
	}
	m, err := c.cluster.Refresh(ctx)
	return err == nil && m.Level() >= vault.LineLevel, err
}

func (c *Client) needArchives(ctx context.Context) error {
	known, err := c.knowsArchives(ctx)
	if !known && err == nil {
		return vault.Errorf(Failed, `archives and dated backups need the upgrade to be finished: run "lockvault upgrade finish"`)
	}
	return err
}

func (c *Client) changeArchive(ctx context.Context, method wire.Method[api.ArchiveChange, api.ArchiveReply], change *api.ArchiveChange) (*api.ArchiveReply, error) {
	reply, err := judged(ctx, c.anywhere(0).With(twoSiteChange), mapJudge, method, change, &change.Ticket)
	if err == nil && reply.Archive == nil && reply.Seal == nil {
		return nil, vault.Errorf(Failed, "a node sent a malformed answer about archive %q", change.Archive.Name)
	}
	return reply, err
}

// midway keeps the failure of a writing or an import that has begun from saying that nothing has changed.
func midway(err error) error { return vault.Rekind(Unknown, err) }

// archiveCall is for the calls about an archive's backups, which may be repeated.
var archiveCall = remote.RetryPolicy{Patience: changePatience, OnceReached: remote.ElectionPatience, NoEffect: true}

// inTheirCells calls each cell that has some of up to api.MaxArchiveHolds backups, with their places in ids.
func inTheirCells(ids []BackupID, a *api.Archive, call func(vault.CellID, *api.ArchiveHolds, []int) error) error {
	places := map[vault.CellID][]int{}
	for i, id := range ids {
		places[id.Cell()] = append(places[id.Cell()], i)
	}
	var cells errgroup.Group
	for cell, its := range places {
		request := &api.ArchiveHolds{Name: a.Name, Round: a.Round}
		for _, i := range its {
			request.Backups = append(request.Backups, ids[i][:])
		}
		cells.Go(func() error { return call(cell, request, its) })
	}
	return cells.Wait()
}

// RetireArchive records that an archive's copy, or its key, is destroyed, and ends its holds. It returns how many backups had one.
// Once it has begun, a repeat needs no further approval, and ends any holds that are left.
func (c *Client) RetireArchive(ctx context.Context, name string) (_ *Archive, released int, failure error) {
	defer giveKind(&failure)
	if err := cmp.Or(api.CheckArchiveName(name), c.needArchives(ctx)); err != nil {
		return nil, 0, err
	}
	begun, err := c.changeArchive(ctx, api.RetireArchive, &api.ArchiveChange{Archive: &api.Archive{Name: name}})
	var seen uint32
	if KindOf(err) == NotFound || err == nil && begun.Archive.State == api.Archive_RETIRED { // its holds may have outlasted its record
		unlisted := c.eachHeld(ctx, name, func(_ BackupID, round uint32) error { seen = max(seen, round); return nil })
		err = cmp.Or(unlisted, err)
	}
	if seen > begun.GetArchive().GetRound() {
		begun, err = c.changeArchive(ctx, api.RetireArchive, &api.ArchiveChange{Archive: &api.Archive{Name: name, Round: seen}})
	}
	if err != nil {
		return nil, 0, err
	}
	if released, err = c.releaseArchive(ctx, begun.Archive); err == nil {
		begun, err = c.changeArchive(ctx, api.RetireArchive, &api.ArchiveChange{Step: api.ArchiveChange_FINISH, Archive: begun.Archive})
	}
	if err != nil {
		return nil, released, vault.Errorf(Unknown, "archive %q is recorded as destroyed, and some of its holds may be left: repeat the command: %v", name, err.Error())
	}
	return archiveOf(begun.Archive), released, nil
}

// eachHeld visits the backups that have a hold of an archive's name, with its round.
func (c *Client) eachHeld(ctx context.Context, name string, visit func(BackupID, uint32) error) error {
	for l, err := range c.list(ctx, new(api.ListRequest)) {
		if err != nil {
			return err
		}
		for _, hold := range choose.ArchiveHolds(l) {
			if hold.Archive != name {
				continue
			}
			if err := visit(l.ID, hold.Round); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Client) releaseArchive(ctx context.Context, a *api.Archive) (released int, _ error) {
	var ids []BackupID
	release := func() error {
		defer func() { released, ids = released+len(ids), ids[:0] }()
		return inTheirCells(ids, a, func(cell vault.CellID, request *api.ArchiveHolds, _ []int) error {
			_, err := api.ReleaseArchive.Call(ctx, c.anywhere(cell).With(archiveCall), request)
			return err
		})
	}
	err := c.eachHeld(ctx, a.Name, func(id BackupID, round uint32) error {
		if round <= a.Round && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
		if len(ids) < api.MaxArchiveHolds {
			return nil
		}
		return release()
	})
	if err != nil {
		return released, err
	}
	err = release()
	return released, err
}
