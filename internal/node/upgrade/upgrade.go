// Package upgrade raises the cluster's format level, once every node knows the new one.
//
// Until then nodes write only what the old level allows, so each may be upgraded, or go back, by itself.
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Config is what the service needs.
type Config struct {
	Server wire.Registrar
	Peers  site.Peers
	Log    rsm.Log
	Logger *slog.Logger
	// Status returns the reports of all the nodes that answer.
	Status    func(context.Context) *api.StatusReply
	UpdateMap func(context.Context, *requests.Request, func(*site.Map) error) (*site.Map, error)
	// SpreadMap returns once every catalog cell has this node's map.
	SpreadMap func(context.Context) error
}

var errFinished = errors.New("the level is already the highest")

// Register serves api.FinishUpgrade.
func Register(config Config) {
	api.FinishUpgrade.Handle(config.Server, config.finish)
	unmovedCall.Handle(config.Server, config.serveUnmoved)
}

func (c Config) finish(ctx context.Context, from *vault.Identity, asked *api.FinishUpgradeRequest) (*api.FinishUpgradeReply, error) {
	request, err := requests.For(from, asked)
	if err != nil {
		return nil, err
	}
	status := c.Status(ctx)
	var unchanged *site.Map
	changed, err := c.UpdateMap(ctx, request, func(m *site.Map) error {
		level, err := health.CommonLevel(status, m)
		if err != nil {
			return err
		}
		if level <= m.Level() {
			unchanged = m
			return errFinished
		}
		detail := fmt.Sprintf("format level %d, from %d", level, m.Level())
		request.Events = []*catalog.Event{{Action: "upgrade", By: from.Name, Detail: detail}}
		m.Settings.FormatLevel = uint32(level)
		return nil
	})
	if err != nil && !errors.Is(err, errFinished) {
		return nil, err
	}
	if err := c.SpreadMap(ctx); err != nil {
		return nil, err
	}
	if err := c.noteUnmovedSources(ctx); err != nil { // that only costs time
		c.Logger.Warn("first backups will go on asking other cells, until a further `upgrade finish` ends that", "reason", err)
	}
	return &api.FinishUpgradeReply{Level: uint32(cmp.Or(changed, unchanged).Level())}, nil
}
