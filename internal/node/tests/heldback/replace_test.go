//go:build unix

package heldback_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const east, west = 0, 1

func cellAt(c nodetest.TwoCells, at vault.Site, cell vault.CellID) []*nodetest.Machine {
	return slices.DeleteFunc(slices.Clone(c.Machines), func(m *nodetest.Machine) bool {
		return m.Config.Self().SiteID() != at || m.Config.Self().CellID() != cell
	})
}

// replace asks east to replace one of west's cells, or with both the site.
func replace(c nodetest.TwoCells, cells ...uint32) error {
	change := &client.Reshaping{Lost: true, WholeSite: len(cells) > 1}
	for _, cell := range cells {
		for range config.MinCellNodes {
			id := uint32(c.Secrets.Map.NextNode()) + uint32(len(change.Add))
			name := fmt.Sprint("new-", id)
			change.Add = append(change.Add, &site.Node{Id: id, Name: name, Site: west, Cell: cell, Address: name + ":1"})
		}
	}
	_, err := c.Client("east").Reshape(c.T.Context(), change)
	return err
}

// holdBack has both sites erase a backup on images from before its lock. West then gets its own disks again, and starts some nodes.
func holdBack(c nodetest.TwoCells, cell vault.CellID, started []*nodetest.Machine) client.BackupID {
	source := "records"
	for c.Secrets.Map.CellFor(source) != cell {
		source += "s"
	}
	ctx, all, id := c.T.Context(), append(cellAt(c, west, 0), cellAt(c, west, 1)...), c.Save("east", source)
	before := c.CopyDisks(c.Machines)
	_, err := c.Admin.Lock(ctx, id, client.Span{Years: 7})
	require.NoError(c.T, err)
	locked := c.CopyDisks(all)
	c.PutBack(c.Machines, before)
	c.Boot(c.Machines)
	c.Healthy()
	_, err = c.Admin.Erase(ctx, id)
	require.NoError(c.T, err)
	c.PutBack(all, locked)
	c.Boot(started)
	c.Await("west holds the backup back", func() bool {
		status, err := c.Admin.Status(ctx)
		return err == nil && strings.Contains(strings.Join(status.Problems, "\n"), "see lockvault reinstate")
	})
	time.Sleep(time.Minute) // simulated, for west to say so in its trail, and east to copy that
	return id
}

func TestR13_ASiteThatHoldsABackupBackWithACellDownIsNotReplaced(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		first := cellAt(c, west, 0)
		id := holdBack(c, 0, first)
		c.Halt(first)
		time.Sleep(nodetest.SettleTime)
		require.ErrorContains(t, replace(c, 0, 1), "has the key of backup "+id.String())
	})
}

func TestR13_ACellIsNotReplacedWhileAnotherHoldsABackupBack(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		first, second := cellAt(c, west, 0), cellAt(c, west, 1)
		id := holdBack(c, 1, slices.Concat(first, second))
		refusal := "has the key of backup " + id.String()
		c.Halt(first)
		for _, down := range [][]*nodetest.Machine{cellAt(c, east, 1), second} { // either half can tell
			c.Halt(down)
			time.Sleep(nodetest.SettleTime)
			require.ErrorContains(t, replace(c, 0), refusal)
			c.BootAndSettle(down)
		}

		c.BootAndSettle(first)
		require.NoError(t, c.Admin.Reinstate(t.Context(), id, "images"))
		c.Healthy()
		c.Halt(first)
		time.Sleep(nodetest.SettleTime)
		require.NoError(t, replace(c, 0))
		require.NoError(t, c.ReadAt("east", id))
	})
}

func TestR8_ACellIsReplacedWhileHalfOfAnotherIsDown(t *testing.T) {
	t.Parallel()
	for at, name := range nodetest.SiteNames {
		t.Run(name, func(t *testing.T) {
			nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
				c.Save("east", c.Source)
				c.Halt(c.First)
				c.Halt(cellAt(c, vault.Site(at), 1))
				c.BootAndSettle(cellAt(c, east, 0)) // which has then not reached its twin since it started
				if at == west {
					// All of west is silent, as behind a cut in which it may be replacing east's cell 0. Nothing else is in the way.
					require.ErrorContains(t, replace(c, 0), "last copies: none of the other cells at west answers")
					c.BootAndSettle(cellAt(c, west, 1))
				}
				require.NoError(t, replace(c, 0))
			})
		})
	}
}

func TestQ6_ACellIsNotReplacedWhileAnotherHasParkedBackups(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		nodetest.Split(c.Site(east), c.Site(west))
		time.Sleep(nodetest.SettleTime)
		_, err := c.Client("west").Backup(t.Context(), nodetest.Noise(1, 300<<10), client.BackupOptions{Source: c.Source, Park: true})
		require.ErrorIs(t, err, client.OneSite)
		c.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "rebuild.take" { // as when its packs lie in the cell that is down
				return vault.Errorf(vault.Unavailable, "the packs cannot be read")
			}
			return call.Send()
		})
		nodetest.Join(c.Site(east), c.Site(west))
		c.Halt(cellAt(c, west, 0))
		time.Sleep(nodetest.SettleTime)
		require.ErrorContains(t, replace(c, 0), "cell 1 at west has 1 parked backup")
	})
}
