package witness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func (w ward) requireRefused(input client.Input, options client.BackupOptions) {
	w.T.Helper()
	_, err := w.try("east", input, options)
	require.ErrorContains(w.T, err, "--allow-empty")
}

func TestEX1_AnEditedJobIsRefusedIfAFolderIsEmptyWhicheverDonorHadIt(t *testing.T) {
	atBothLevels(t, noPeriods(), func(_ *testing.T, w ward) {
		w.write("etc/hosts", 1000)
		w.write("data/chart", 1001)
		both := client.Paths(w.path("etc"), w.path("data"))
		w.save(both, full)
		w.save(client.Paths(w.path("etc")), full)
		w.remove("data/chart")
		w.requireRefused(both, without("*.tmp"))
		w.save(both, accepting(full))
		w.save(both, without("*.tmp"))
	})
}

func TestEX1_AFolderThatOnlyTheNightlyJobHasSeenFilledIsNotLostToTheFullOne(t *testing.T) {
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		w.write("etc/hosts", 9000)
		w.write("data/chart", 1000)
		w.remove("data/chart")
		both := client.Paths(w.path("etc"), w.path("data"))
		w.save(both, full)
		w.write("data/chart", 1000)
		good := w.save(both, without("*.iso"))
		w.remove("data/chart")
		w.requireRefused(both, full)
		w.save(both, accepting(full))
		require.Equal(t, ids{good, w.save(both, full)}, w.left(), "the nightly job has accepted nothing")
	})
}

func TestEX2_AFullJobEndsNoProtectionOfTheBackupBeforeALoss(t *testing.T) {
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		w.write("site", 1000)
		srv := client.Paths(w.top)
		w.save(srv, full)
		w.write("scan", 9000)
		good := w.save(srv, without("*.iso"))
		w.remove("scan")
		w.save(srv, full)
		require.Contains(t, w.left(), good)
		w.save(srv, without("*.iso"))
		require.Contains(t, w.left(), good)
	})
}

func TestEX2_TheProtectionOutlastsTheFullJobsBackupThatShowedTheLoss(t *testing.T) {
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		w.write("site", 1000)
		srv := client.Paths(w.top)
		w.save(srv, full)
		w.write("scan", 9000)
		good := w.save(srv, without("*.iso"))
		w.remove("scan")
		small := w.save(srv, full)
		w.write("new", 9001)
		w.save(srv, full)
		require.Subset(t, w.left(), ids{good, small})
		require.NoError(t, w.Erase(small))
		w.save(srv, full)
		require.Contains(t, w.left(), good)
	})
}

func TestEX2_TheLastWholeBackupOutlastsTheShrunkOne(t *testing.T) {
	for name, c := range map[string]struct {
		site string
		keep time.Duration
	}{"erased": {site: "east"}, "erased at the other home": {site: "west"}, "its keep ends": {"west", time.Second}} {
		t.Run(name, func(t *testing.T) {
			atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
				srv := client.Paths(w.top)
				w.write("other", 5000)
				w.save(srv, full)
				w.write("scan", 9000)
				whole := w.save(srv, full)
				require.Equal(t, ids{whole}, w.left())
				w.remove("scan")
				shrunk, err := w.try(c.site, srv, client.BackupOptions{Keep: client.Span{Duration: c.keep}})
				require.NoError(t, err)
				if c.keep == 0 {
					require.NoError(t, w.Erase(shrunk.ID))
				}
				w.write("new", 5001)
				w.save(srv, full)
				require.Equal(t, ids{whole, w.save(srv, full)}, w.left())
				listed := w.Describe("west", whole)
				require.False(t, listed.Unusual || listed.Doubtful)
				expiring, _ := w.preview()
				require.Equal(t, ids{whole}, expiring, "it goes in the end")
			})
		})
	}
}

func TestEX3_JobsOfOnePathOrOfNoneKeepTheirOwnBackups(t *testing.T) {
	for _, isTree := range []bool{false, true} {
		atBothLevels(t, &client.PolicyTier{Keep: 7}, func(t *testing.T, w ward) {
			var made ids
			for range 3 {
				for i, job := range []string{"orders", "wiki"} {
					w.write("dump.sql", 1000+i)
					input := client.Paths(w.path("dump.sql"))
					if isTree {
						input = client.FromFS(&nodetest.Ward{Files: []string{job[:4]}})
					}
					made = append(made, w.save(input, client.BackupOptions{Job: job}))
				}
			}
			require.Equal(t, ids{made[0], made[1], made[4], made[5]}, w.left(), "each job's first of the day, and its newest")
		})
	}
}

func TestEX5_ACopyThatARedactionHasEmptiedReplacesNothing(t *testing.T) {
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		var made ids
		var name string
		for day := range 3 {
			name = time.Now().AddDate(0, 0, day).Format("export-2006-01-02.csv")
			made = append(made, w.save(nodetest.Text(name), full))
		}
		emptied, _, err := w.Client("").Redact(w.Ctx, made[2], []string{name})
		require.NoError(t, err)
		require.Equal(t, ids{made[1], emptied.ID}, w.left())
		require.Equal(t, ids{w.save(nodetest.Text(name), full)}, w.left())
	})
}

func TestR17_TheSitesRefuseAnExpiryWhoseWitnessHasGoneSinceThePlan(t *testing.T) {
	atLevel(t, vault.ProofLevel, noPeriods(), func(t *testing.T, w ward) {
		w.write("dump.sql", 1000)
		dump := func(job string) client.BackupID { return w.save(client.Paths(w.top), client.BackupOptions{Job: job}) }
		first, witness, other := dump("orders"), dump("orders"), dump("wiki")
		erased := false
		w.BeforeProposals(func(p *nodetest.Proposal) {
			var c catalog.Command
			if p.Machine == rsm.Catalog && c.UnmarshalVT(p.Command[1:]) == nil && expires(&c) && !erased {
				erased = true
				require.NoError(t, w.Erase(witness))
			}
		})
		require.Equal(t, ids{first, other}, w.left())
		require.True(t, erased)
	})
}

func expires(c *catalog.Command) bool {
	for _, member := range c.GetBatch().GetCommands() {
		if expires(member) {
			return true
		}
	}
	return c.GetIntend().GetAction() == catalog.Action_EXPIRE
}

func TestTP3_OneJobAcceptsNoLossForAnotherOfTheSamePaths(t *testing.T) {
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		legal, quick := named("legal", full), named("quick", full)
		both := w.emptySpool(quick, legal)
		good := w.Saved("east")[1]
		w.save(both, accepting(quick))
		w.requireRefused(both, legal)
		w.save(both, quick)
		w.save(both, accepting(legal))
		w.save(both, quick)
		w.save(both, legal)
		require.Contains(t, w.left(), good)
		require.Len(t, w.left(), 4, "each job's last with the folder, and its newest")
	})
}

func TestTP10_TheLastWholeBackupIsMarkedThoughTheShrunkOnesHomeDoesNotAsk(t *testing.T) {
	for _, keep := range []time.Duration{0, time.Second} {
		atLevel(t, vault.LineLevel, noPeriods(), func(t *testing.T, w ward) {
			w.Steer(func(h *nodetest.HeldCall) error {
				if asked, _ := h.Request.(*api.ListRequest); h.Method == "twin.lock-owed" && asked.GetIdPrefix() != "" {
					return nil // a home of 0.8.0 makes no such call
				}
				return h.Send()
			})
			srv := client.Paths(w.top)
			w.write("other", 5000)
			w.save(srv, full)
			w.write("scan", 9000)
			whole := w.save(srv, full)
			require.Equal(t, ids{whole}, w.left())
			w.remove("scan")
			shrunk, err := w.try("west", srv, client.BackupOptions{Keep: client.Span{Duration: keep}})
			require.NoError(t, err)
			if keep == 0 {
				require.NoError(t, w.Erase(shrunk.ID))
			}
			w.write("new", 5001)
			w.save(srv, full)
			require.Equal(t, ids{whole, w.save(srv, full)}, w.left())
		})
	}
}
