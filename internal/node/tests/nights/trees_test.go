package nights_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// shuffle copies some files and deletes others, among them the originals of earlier copies.
func (m *machine) shuffle() {
	for _, name := range m.some(5) {
		m.add(m.files[name].content)
	}
	for _, name := range m.some(60) {
		delete(m.files, name)
	}
	m.edit(m.some(3))
}

func TestR2_ATreeThatIsSavedByItsChangesOutlivesItsParentsInEveryCellAndWhenParked(t *testing.T) {
	nodetest.WithSites(t, 2, func(t *testing.T, c nodetest.TwoSites) {
		var machines [2]*machine
		for number := uint64(0); machines[0] == nil || machines[1] == nil; number++ {
			m := newMachine(c.Steered, number)
			machines[c.Machines[0].Config.Map.CellFor(m.source)] = m
		}
		var made [2][]client.BackupID
		counter := newMeter(c.Steered)
		night := func(parked bool) (reads int) {
			return counter.during(func() {
				for i, m := range machines {
					m.shuffle()
					result := m.night()
					require.Equal(t, parked, result.Parked)
					made[i] = append(made[i], result.ID)
				}
			})[shardReads]
		}
		night(false)
		require.Zero(t, night(false))
		c.Cut()
		require.Zero(t, night(true)+night(true))
		c.Heal()
		require.Zero(t, night(false))
		for _, ids := range made {
			for _, id := range ids[:len(ids)-1] {
				require.NoError(t, c.Erase(id))
			}
		}
		c.CollectGarbage()
		c.CollectGarbage()
		for i, m := range machines {
			for _, siteName := range nodetest.SiteNames {
				m.requireRestores(siteName, made[i][len(made[i])-1])
			}
		}
		require.Equal(t, [vault.Sites]int{}, c.Damaged(true), "the check holds each refset against its tree")
	})
}

func TestR30_ASaveOfSeveralNodesIsCountedAsAnUploadWouldBe(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		m := newMachine(c.Steered, 1)
		m.night()
		counter := newMeter(c.Steered)
		night := func(changed uint64, unusual bool) {
			t.Helper()
			var id client.BackupID
			counts := counter.during(func() { id = m.night().ID })
			require.Zero(t, counts[uploads])
			listing := c.Describe("west", id)
			require.Equal(t, []uint64{changed, changed * fileBytes}, []uint64{listing.Churn.ChangedFiles, listing.Churn.NewBytes})
			require.Equal(t, unusual, listing.Unusual)
		}
		for range 4 {
			m.edit(m.some(3))
			night(3, false)
		}
		for _, name := range m.some(400) { // the copies' leaf is not that of their originals
			m.files["zz"+name] = m.files[name]
		}
		night(0, false)
		m.edit(m.some(len(m.files)))
		night(uint64(len(m.files)), true)
	})
}

// The cluster also has a first backup's nodes when its last put has lost a race for one chunk.
func TestATreeThatTheClusterHadAlreadyIsCachedForTheNextSave(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		m, clone := newMachine(c.Steered, 1), newMachine(c.Steered, 1)
		clone.source = "clone"
		for range 5000 { // more chunks than a Save takes
			m.add(m.random.Uint64())
		}
		clone.files = m.files
		m.night()
		clone.night()
		clone.edit(clone.some(3))
		counts := newMeter(c.Steered).during(func() { clone.night() })
		require.Zero(t, counts[uploads]+counts[shardReads])
	})
}
