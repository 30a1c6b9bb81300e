package rotation

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// loseTheFile rotates the secret, and then loses the new file and some machines. An older copy is brought up to date
// from a node's config. It returns the file that was lost.
func (h *hospital) loseTheFile(machines []*nodetest.Machine) *config.Cluster {
	older, nodeFile := h.copyFile(), filepath.Join(h.T.TempDir(), "node.json")
	require.NoError(h.T, h.rotate(h.Ctx, client.RotateOptions{NoWait: true}))
	lost := h.copyFile()
	h.Halt(machines)
	h.Machines = slices.DeleteFunc(slices.Clone(h.Machines), func(m *nodetest.Machine) bool {
		return slices.Contains(machines, m)
	})
	time.Sleep(nodetest.SettleTime)

	require.NoError(h.T, older.Save(h.file))
	require.NoError(h.T, h.Machines[0].Config.Save(nodeFile))
	require.ErrorIs(h.T, h.rotate(h.Ctx, client.RotateOptions{FromNode: nodeFile}), client.Unavailable)
	return lost
}

// admitted completes a change as the commands do.
func (h *hospital) admitted(change *client.Reshaping) *client.Reshaping {
	m, err := h.admin.Shape(h.Ctx)
	require.NoError(h.T, err)
	require.NoError(h.T, h.Secrets.CheckCurrent(m))
	change.Admissions, change.Proof = h.Secrets.Admit(m.Generation(), change.Add)
	return change
}

func TestAR13_WhatIsLostWithTheNewFileCanBeReplaced(t *testing.T) {
	for name, wholeSite := range map[string]bool{"a site": true, "a node": false} {
		t.Run(name, func(t *testing.T) {
			inHospital(t, 1, func(t *testing.T, h *hospital) {
				pc, gone := h.enrolled(h.admin, machine("pc")), h.At(nodetest.West)
				h.backUp(pc, "pc", 1)
				change := &client.Reshaping{Lost: true, WholeSite: true}
				if !wholeSite {
					gone = gone[3:4]
					change = &client.Reshaping{Drain: []uint32{gone[0].Config.Self().Id}}
				}
				lost := h.loseTheFile(gone)
				_, err := h.Secrets.Node(h.Machines[0].Config.ID, "/data")
				require.ErrorContains(t, err, "secret rotate", "no node would let it in")

				h.Boot(h.ReshapeBy(h.admin, h.admitted(h.WithNodes(change, nodetest.West, 0, len(gone)))))
				require.NoError(t, h.Secrets.Save(h.file))
				h.Healthy()
				h.backUp(pc, "pc", 2)

				require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
				h.opensNoDoor(h.withShape(lost))
				for _, answer := range h.asNode(h.Secrets)() {
					require.NoError(t, answer)
				}
				h.restoresFromEachSiteAlone()
			})
		})
	}
}

func TestAR13_OnlyAHolderOfTheSecretAdmitsANode(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		old := h.copyFile().MasterSecret.Keys()
		h.loseTheFile(h.At(nodetest.West)[3:4])
		for name, edit := range map[string]func(*client.Reshaping){
			"the old secret": func(c *client.Reshaping) { c.Proof = old.Vouch(c.Admissions) },
			"no proof":       func(c *client.Reshaping) { c.Proof = nil },
			"another key":    func(c *client.Reshaping) { c.Admissions[0].Key[0]++ },
			"an old node": func(c *client.Reshaping) {
				c.Admissions = []*site.Admission{{Node: 1, Key: c.Admissions[0].Key}}
				c.Proof = new(h.Secrets.MasterSecret.Keys()).Vouch(c.Admissions)
			},
		} {
			change := h.admitted(h.WithNodes(new(client.Reshaping), nodetest.West, 0, 1))
			edit(change)
			require.ErrorIs(t, errOf(h.admin.Reshape(h.Ctx, change)), client.Invalid, name)
		}
	})
}
