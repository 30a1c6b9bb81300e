package expiry_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// dumps is a source whose policy keeps only the newest backup of each series, and locks each month's first.
type dumps struct{ nodetest.TwoSites }

func withDumps(t *testing.T, level vault.Level, test func(*testing.T, dumps)) {
	t.Parallel()
	rules := &client.PolicyRules{
		Sources: []string{"*"}, Zone: "UTC", Within: int64(time.Second), Tiers: []*client.PolicyTier{{}, {}, {LockYears: 7}, {}},
	}
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) {
		m.Settings.FormatLevel = uint32(level)
		m.Policies = &client.Policies{Revision: 1, Policies: []*policy.Policy{{Name: "p", Rules: rules}}}
	}, func(t *testing.T, s *nodetest.Steered) {
		test(t, dumps{nodetest.TwoSites{Steered: s, Ctx: t.Context()}})
	})
}

func ofJob(job string) client.BackupOptions {
	return client.BackupOptions{Source: "db", Labels: map[string]string{"job": job}}
}

func dumpOf(job string) client.Input {
	return client.Stream("dump.sql", strings.NewReader(fmt.Sprintf("%20s", job)))
}

func (d dumps) save(input client.Input, job string) client.BackupID {
	saved, err := d.Client("east").Backup(d.Ctx, input, ofJob(job))
	require.NoError(d.T, err)
	return saved.ID
}

// nights has each job dump its database under the same name, so many times. It returns their backups in order.
func (d dumps) nights(count int, jobs ...string) (ids []client.BackupID) {
	for range count {
		for _, job := range jobs {
			ids = append(ids, d.save(dumpOf(job), job))
		}
	}
	return ids
}

// thinned returns the backups that both sites are left with, and those of them that are locked.
func (d dumps) thinned() (left, locked []client.BackupID) {
	time.Sleep(time.Minute) // past the skew that is allowed
	d.CollectGarbage()
	for _, l := range d.ListedAt(nodetest.East) {
		if left = append(left, l.ID); !l.LockedUntil.IsZero() {
			locked = append(locked, l.ID)
		}
	}
	require.Equal(d.T, left, d.Saved("west"))
	return left, locked
}

func (d dumps) record(at vault.Site, id client.BackupID) (b *catalog.Backup) {
	d.ViewCurrent(d.At(at)[0], func(r rsm.Reader) { b = catalog.GetReadable(r, id) })
	return b
}

// awaitJob returns once both sites' records name the backup's job, and checks that they agree on its series.
func (d dumps) awaitJob(id client.BackupID, job string) {
	d.Await("both sites know the job", func() bool {
		return d.record(nodetest.East, id).GetJob() == job && d.record(nodetest.West, id).GetJob() == job
	})
	require.Equal(d.T, d.record(nodetest.East, id).Line(), d.record(nodetest.West, id).Line())
	require.Len(d.T, d.record(nodetest.East, id).SeriesRest, 12)
}

func (d dumps) finishUpgrade() { d.Must(d.Client("").FinishUpgrade(d.Ctx)) }

func TestZ1_TwoJobsDumpsOfOneNameAreKeptAndLockedApart(t *testing.T) {
	for name, jobs := range map[string][]string{"jobs": {"orders", "payroll"}, "labels that are no job's name": {"the orders", "the payroll"}} {
		t.Run(name, func(t *testing.T) {
			withDumps(t, vault.LineLevel, func(t *testing.T, d dumps) {
				ids := d.nights(3, jobs...)
				left, locked := d.thinned()
				require.Equal(t, []client.BackupID{ids[0], ids[1], ids[4], ids[5]}, left)
				require.Equal(t, ids[:2], locked)
				require.Equal(t, name == "jobs", d.Describe("west", ids[5]).Job != "")
			})
		})
	}
}

func TestZ1_PathsKeepTheirSeriesWhateverTheirJobIsCalled(t *testing.T) {
	withDumps(t, vault.LineLevel, func(t *testing.T, d dumps) {
		folder := client.FromFS(fleet.New(1, 0.0001, fleet.Laptops).Machines[0])
		first, _, lastOld := d.save(folder, "old"), d.save(folder, "old"), d.save(folder, "old")
		_, last := d.save(folder, "new"), d.save(folder, "new")
		left, locked := d.thinned()
		require.Equal(t, []client.BackupID{first, lastOld, last}, left, "the name may be another job's, so its last backup stays")
		require.Equal(t, []client.BackupID{first}, locked)
	})
}

func TestZ1_StoredDumpsStayUntilTheyAreToldApartAndAreThenContinued(t *testing.T) {
	withDumps(t, vault.GuardLevel, func(t *testing.T, d dumps) {
		ids := d.nights(3, "orders", "payroll")
		left, locked := d.thinned()
		require.Equal(t, ids, left)
		require.Equal(t, ids[:1], locked)
		require.Empty(t, d.record(nodetest.East, ids[0]).Job, "release 0.7.0 would refuse the field")
		require.Equal(t, []uint64{0, 6}, d.unthinned())

		d.finishUpgrade()
		d.awaitJob(ids[5], "payroll")
		next := d.nights(1, "orders")[0]
		require.Equal(t, d.record(nodetest.East, ids[4]).Created, d.record(nodetest.East, next).Place.GetPrevious())
		left, locked = d.thinned()
		require.Equal(t, []client.BackupID{ids[0], ids[1], ids[5], next}, left)
		require.Equal(t, ids[:2], locked)
		require.Empty(t, d.unthinned())
	})
}

func TestZ1_NoStoredDumpExpiresOrIsLockedWhileAKeyCannotBeRead(t *testing.T) {
	withDumps(t, vault.GuardLevel, func(t *testing.T, d dumps) {
		ids := d.nights(66, "orders", "payroll") // more than are read at once
		last := len(ids) - 1
		d.Steer(func(call *nodetest.HeldCall) error {
			if asked, _ := call.Request.(*keys.Blob); bytes.Contains(asked.GetItems(), ids[last][:]) {
				return vault.Errorf(vault.Unavailable, "refused by the test")
			}
			return call.Send()
		})
		d.finishUpgrade()
		left, locked := d.thinned()
		require.Equal(t, ids, left)
		require.Equal(t, ids[:1], locked)
		d.Halt(d.Machines)
		d.Steer(nil)
		d.Boot(d.Machines)
		d.Healthy()
		d.awaitJob(ids[last], "payroll")
		left, locked = d.thinned()
		require.Equal(t, ids[:2], locked)
		require.Equal(t, []client.BackupID{ids[0], ids[1], ids[last-1], ids[last]}, left)
	})
}

func TestZ1_ADumpIsComparedWithTheStoredOnesBeforeTheyAreIdentified(t *testing.T) {
	withDumps(t, vault.GuardLevel, func(t *testing.T, d dumps) {
		sized := func(job string, size int) client.BackupID {
			return d.save(client.Stream("dump.sql", bytes.NewReader(make([]byte, size))), job)
		}
		payroll := []client.BackupID{sized("payroll", 1000)}
		sized("orders", 9000)
		payroll = append(payroll, sized("payroll", 1000), sized("payroll", 400))
		orders := sized("orders", 9000)
		require.EqualValues(t, 9000, d.record(nodetest.East, payroll[1]).ShrunkFrom.GetLogicalBytes(), "as 0.7.0 logs it")
		marks := map[client.BackupID]uint64{}
		for _, l := range nodetest.Collect(t, d.Client("east").List(d.Ctx, "")) {
			marks[l.ID] = l.ShrunkFrom
			require.Equal(t, l.ShrunkFrom, d.Describe("east", l.ID).ShrunkFrom)
		}
		require.Zero(t, marks[payroll[1]], "a listing goes by the labels")
		require.EqualValues(t, 1000, marks[payroll[2]])

		d.BeforeProposals(func(p *nodetest.Proposal) {
			var c catalog.Command
			if p.Machine == rsm.Catalog && c.UnmarshalVT(p.Command[1:]) == nil && len(c.GetBatch().GetCommands()) > 0 && c.GetBatch().Commands[0].GetIdentify() != nil {
				p.Lost = vault.Errorf(vault.Unavailable, "refused by the test")
			}
		})
		d.finishUpgrade()
		time.Sleep(nodetest.SettleTime)
		cutOff := sized("orders", 100)
		d.BeforeProposals(func(*nodetest.Proposal) {})
		d.awaitJob(cutOff, "orders")
		require.Equal(t, d.record(nodetest.West, orders).Line(), d.record(nodetest.West, cutOff).Line())
		for id, from := range map[client.BackupID]uint64{cutOff: 9000, payroll[1]: 0, payroll[2]: 1000} {
			require.Equal(t, from, d.Describe("west", id).ShrunkFrom, "only what has shrunk from its own job's backup is marked")
			require.Equal(t, from, d.record(nodetest.West, id).ShrunkFrom.GetLogicalBytes())
		}
	})
}

func TestZ1_ASiteOnDisksFromBeforeTheUpgradeReadsTheJobsAgain(t *testing.T) {
	for _, at := range []vault.Site{nodetest.East, nodetest.West} {
		t.Run(nodetest.SiteNames[at], func(t *testing.T) {
			withDumps(t, vault.GuardLevel, func(t *testing.T, d dumps) {
				ids := d.nights(2, "orders", "payroll")
				rollBack := d.Snapshot(d.At(at))
				ids = append(ids, d.nights(1, "orders", "payroll")...) // the site will have to adopt these
				d.finishUpgrade()
				d.awaitJob(ids[5], "payroll")
				rollBack()
				d.StartSite(at)
				d.awaitJob(ids[1], "payroll")
				d.awaitJob(ids[4], "orders")
				time.Sleep(5 * time.Minute) // past the pause in expiry
				left, locked := d.thinned()
				require.Equal(t, []client.BackupID{ids[0], ids[1], ids[4], ids[5]}, left)
				require.Equal(t, ids[:2], locked)
			})
		})
	}
}

func TestZ1_ParkedBackupsAndRedactedCopiesHaveTheirJobs(t *testing.T) {
	withDumps(t, vault.GuardLevel, func(t *testing.T, d dumps) {
		d.nights(1, "orders") // it takes the month's lock
		machine := fleet.New(1, 0.0001, fleet.Laptops).Machines[0]
		entries, err := machine.ReadDir("")
		require.NoError(t, err)
		folder := d.save(client.FromFS(machine), "files")
		d.Cut()
		early := d.Park("west", dumpOf("payroll"), ofJob("payroll")).ID
		allow := d.JoinWithoutCommits()
		d.finishUpgrade()
		d.awaitJob(folder, "files")
		allow()
		d.Healthy()
		d.awaitJob(early, "payroll")

		copied, _, err := d.Client("").Redact(d.Ctx, folder, []string{entries[0].Name})
		require.NoError(t, err)
		require.Equal(t, "files", copied.Job)
		d.awaitJob(copied.ID, "files")

		d.Cut()
		late := d.Park("east", dumpOf("payroll"), ofJob("payroll")).ID
		require.Equal(t, "payroll", d.record(nodetest.East, late).Job)
		d.Heal()
		require.Equal(t, d.record(nodetest.West, early).Line(), d.record(nodetest.West, late).Line())
	})
}

func TestZ2_ARecordHasTheDayThatItsNameGives(t *testing.T) {
	withDumps(t, vault.GuardLevel, func(t *testing.T, d dumps) {
		tomorrow := time.Now().UTC().AddDate(0, 0, 1)
		dated := func() client.BackupID {
			return d.save(client.Stream(tomorrow.Format("scans-2006-01-02.tar"), strings.NewReader("scans")), "scans")
		}
		stored := dated()
		d.finishUpgrade()
		d.awaitJob(stored, "scans")
		for _, id := range []client.BackupID{stored, dated()} {
			require.EqualValues(t, tomorrow.Unix()/(24*60*60), d.record(nodetest.West, id).NamedDay)
		}
	})
}

// unthinned returns what a preview counts as alone and as unidentified, if it says anything.
func (d dumps) unthinned() (counts []uint64) {
	admin := d.Client("")
	set, err := admin.Policies(d.Ctx)
	require.NoError(d.T, err)
	nodetest.Collect(d.T, admin.ExplainPolicies(d.Ctx, set, func(u *client.Unthinned) { counts = append(counts, u.Alone, u.Unidentified) }))
	return counts
}

func TestZ9_BackupsThatAreNamedByTheirTimeAreThinnedOrSaidToStay(t *testing.T) {
	for layout, stay := range map[string]bool{"2006-01-02_15-04-05": false, "20060102_150405": true} {
		t.Run(layout, func(t *testing.T) {
			withDumps(t, vault.LineLevel, func(t *testing.T, d dumps) {
				warnings := 0
				options := client.BackupOptions{Source: "db", Note: func(client.Note) { warnings++ }}
				for range 4 {
					time.Sleep(61 * time.Second)
					d.Must(d.Client("").Backup(d.Ctx, client.Stream("db_"+time.Now().Format(layout), strings.NewReader("rows")), options))
				}
				left, _ := d.thinned()
				if stay {
					require.Equal(t, []int{4, 4}, []int{len(left), warnings})
					require.Equal(t, []uint64{4, 0}, d.unthinned())
				} else {
					require.Equal(t, []int{2, 0}, []int{len(left), warnings})
					require.Empty(t, d.unthinned())
				}
			})
		})
	}
}

func TestZ3_TwoNamesWhoseTagsBeginAlikeEachKeepTheirBackup(t *testing.T) {
	withDumps(t, vault.LineLevel, func(t *testing.T, d dumps) {
		rig, _ := d.Rigs.Load(d.Machines[0])
		tags, names := rig.(*nodetest.SteeringRig).Keys.Load(), map[uint32]string{}
		var pair []string
		for i := 0; pair == nil; i++ {
			name := fmt.Sprintf("patient-x%x.zip", i)
			series := tags.Identify("db", &api.Manifest{Paths: [][]byte{[]byte(name)}}, time.Now()).Series
			if other, taken := names[series]; taken {
				pair = []string{other, name}
			}
			names[series] = name
		}
		var ids []client.BackupID
		for _, name := range []string{"first.zip", pair[0], pair[1], "last.zip"} {
			ids = append(ids, d.save(client.Stream(name, strings.NewReader("scans")), ""))
		}
		left, locked := d.thinned()
		require.Equal(t, ids, left)
		require.Equal(t, ids[:1], locked, "as one series, they would have a lock of their own, and that would keep the older")
	})
}
