package client

import (
	"context"
	"fmt"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// maxLooks is how often the word is given to a cell whose nodes, as they start, show further losses.
const maxLooks = 3

// AcceptOld lets a site that is on old disks serve reads without the other, although it has forgotten backups,
// locks, holds, cases or erasures. It returns how many changes that were, at least. Each cell that is without a current twin
// records the reason in its audit trail, and clients no longer refuse it for a backup that they remember.
// It fails as Unknown if some cells have taken it and others are out of reach.
func (c *Client) AcceptOld(ctx context.Context, siteName, reason string) (forgotten uint64, err error) {
	defer giveKind(&err)
	replies, err := c.acceptOld(ctx, siteName, &api.AcceptOldRequest{Reason: reason})
	for _, reply := range replies {
		forgotten += reply.GetForgotten()
	}
	return forgotten, err
}

// StartAfresh is AcceptOld for the cells that have served before, and are now empty at both sites. They start
// again with nothing, and cleanup then frees the data of their backups in all other cells. It returns their numbers.
func (c *Client) StartAfresh(ctx context.Context, siteName, reason string) (cells []int, err error) {
	defer giveKind(&err)
	replies, err := c.acceptOld(ctx, siteName, &api.AcceptOldRequest{Reason: reason, Afresh: true})
	for cell, reply := range replies {
		if reply.GetAfresh() {
			cells = append(cells, cell)
		}
	}
	return cells, err
}

// acceptOld returns each cell's reply, or nil for one that gave none.
func (c *Client) acceptOld(ctx context.Context, siteName string, request *api.AcceptOldRequest) ([]*api.AcceptOldReply, error) {
	m, _ := c.cluster.Refresh(ctx) // a cell that serves nothing gives no map, but for its reply to the word
	at, err := m.SiteNamed(siteName)
	if err != nil {
		return nil, err
	}
	var (
		replies  []*api.AcceptOldReply
		failures []error
	)
	for ; len(replies) < len(m.Cells); m = c.cluster.Map() {
		asked := len(replies)
		replies, failures = append(replies, make([]*api.AcceptOldReply, len(m.Cells)-asked)...), append(failures, make([]error, len(m.Cells)-asked)...)
		var all sync.WaitGroup
		for cell := asked; cell < len(replies); cell++ {
			all.Go(func() {
				if replies[cell], failures[cell] = c.giveWord(ctx, c.anywhere(vault.CellID(cell)).At(at), request); failures[cell] != nil {
					failures[cell] = fmt.Errorf("cell %d: %w", cell, failures[cell])
				}
			})
		}
		all.Wait()
	}
	return replies, outcomeOfWord(replies, failures)
}

// giveWord first asks what the cell lacks, so that no copy of the word can cover more.
func (c *Client) giveWord(ctx context.Context, route remote.Route, word *api.AcceptOldRequest) (reply *api.AcceptOldReply, err error) {
	for range maxLooks {
		reply, err = api.AcceptOld.Call(ctx, route, &api.AcceptOldRequest{Reason: word.Reason, Afresh: word.Afresh, Look: true, MapVersion: c.cluster.Map().Version})
		if m := reply.GetMap(); m != nil {
			c.cluster.Learn(m)
		}
		if len(reply.GetMarks()) == 0 {
			return reply, err
		}
		reply, err = api.AcceptOld.Call(ctx, route, &api.AcceptOldRequest{Reason: word.Reason, Afresh: word.Afresh, Marks: reply.Marks})
		if vault.KindOf(err) != vault.Stale {
			return reply, err
		}
	}
	return nil, vault.Rekind(Unavailable, err)
}

// outcomeOfWord is Unavailable only if no cell has taken the word, or may have.
func outcomeOfWord(replies []*api.AcceptOldReply, failures []error) error {
	var (
		taken     []int
		forgotten uint64
		err       error
	)
	for cell, reply := range replies {
		if reply.GetTaken() {
			taken, forgotten = append(taken, cell), forgotten+reply.Forgotten
		}
		if err == nil || vault.KindOf(failures[cell]) == Unknown {
			err = failures[cell]
		}
	}
	if err == nil || len(taken) == 0 {
		return err
	}
	kind := vault.KindOf(err)
	if vault.Transient(err) {
		kind = Unknown
	}
	return vault.Errorf(kind, "cells %v have taken the word, and have forgotten at least %s; repeat it for the rest: %v", taken, human.Count(forgotten, "change"), err.Error())
}
