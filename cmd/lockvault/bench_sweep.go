//go:build !client

package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
	"github.com/lockvault/lockvault/internal/tools/bench/sweep"
)

func (a *app) benchSweepCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sweep",
		Short: "Race open uploads against cleanup for the same chunks",
		Long: `Opens many uploads, erases the only backups of the chunks that they are about to use, and
lets them go once a running cleanup has condemned those chunks. A quiet round without
cleanup comes first, for comparison. Every backup is then restored from both sites.`,
		Example: "  lockvault bench sweep --uploads 5000",
		Args:    cobra.NoArgs,
	}
	uploads := cmd.Flags().Int("uploads", 50_000, "uploads that are open at once")
	target := newBenchTarget(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return a.onCluster(cmd, target, func(cluster *stage.Cluster) error {
			r, err := sweep.Run(cmd.Context(), cluster.Config, *uploads)
			if err != nil {
				return err
			}
			return errors.Join(a.print(r, func(w io.Writer) {
				human.Printf(w, "%s open at once.\n", human.Count(r.Uploads, "upload"))
				human.Table(w, []string{"ROUND", "RESCUED BY SITE", "MISSES", "RESENT", "FAILED", "DAMAGED", "P50", "P99"},
					[][]string{sweepRow("quiet", r.Quiet), sweepRow("racing", r.Racing)})
			}), r.Err())
		})
	}
	return cmd
}

func sweepRow(name string, r sweep.Round) []string {
	return []string{
		name, fmt.Sprintf("%d, %d", r.Rescued[0], r.Rescued[1]), fmt.Sprint(r.Misses), human.Bytes(r.ResentBytes),
		fmt.Sprint(r.Failed), fmt.Sprint(r.Damaged), fmt.Sprintf("%.2f s", r.P50), fmt.Sprintf("%.2f s", r.P99),
	}
}
