package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// maxDownShown is how many of a site's nodes that are down the text locates. JSON has them all.
const maxDownShown = 16

func (a *app) statusCommand() *cobra.Command {
	var patience human.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show both sites' health and space",
		Long: `Shows both sites' health and space. It answers, and exits 0, as long as any node does.

With --wait-healthy it first waits until every node is up and caught up, the sites
reach each other and all data is at full redundancy, and exits 5 if time runs out.`,
		Args: cobra.NoArgs,
		Example: `  lockvault status
  lockvault status --wait-healthy 5m --json`,
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			var status *client.Status
			var unhealthy error
			if command.Flags().Changed("wait-healthy") {
				status, unhealthy = c.HealthyStatus(command.Context(), time.Duration(patience))
			} else {
				status, unhealthy = c.Status(command.Context())
			}
			if status == nil {
				return unhealthy
			}
			if err := a.print(status, func(w io.Writer) { writeStatus(w, status) }); err != nil {
				return err
			}
			return unhealthy
		},
	}
	command.Flags().Var(&patience, "wait-healthy", "wait up to this long for the cluster to be healthy")
	return command
}

func writeStatus(w io.Writer, status *client.Status) {
	header, rows := []string{"SITE"}, [][]string{}
	for _, site := range status.Sites {
		header = append(header, site.Name)
		for i, figure := range siteFigures(&site) {
			if i == len(rows) {
				rows = append(rows, []string{figure[0]})
			}
			if i > 0 && !site.Reachable {
				figure[1] = "-"
			}
			rows[i] = append(rows[i], figure[1])
		}
	}
	human.Table(w, header, rows)
	if status.Upgrade != "" {
		human.Printf(w, "\n%s\n", human.Line(status.Upgrade))
	}
	if s := status.MasterSecret; s != nil && s.Complete { // until then it is a warning
		human.Printf(w, "\nChange %d of the master secret is complete.\n", s.Generation)
	}
	if r := status.Rehearsal; r != nil {
		human.Printf(w, "\nLast rehearsal, of %s from %s on %s. %s.\n", human.Name(r.Plan), human.Name(r.Site), human.Time(r.Finished), r.Verdict())
	}
	human.Printf(w, "\n%s: %s.\n", status.Verdict.Title(), status.Verdict.Meaning())
	for _, problem := range status.Problems {
		human.Printf(w, "  problem: %s\n", human.Line(problem))
	}
	for _, warning := range status.Warnings {
		human.Printf(w, "  warning: %s\n", human.Line(warning))
	}
	if status.Advice != nil {
		writeAdvice(w, status)
	}
}

func writeAdvice(w io.Writer, status *client.Status) {
	var rows [][]string
	for _, site := range status.Sites {
		for _, n := range site.Down[:min(len(site.Down), maxDownShown)] {
			if site.Reachable {
				rows = append(rows, []string{n.Node, n.Host(), cmp.Or(n.Rack, "-"), cmp.Or(n.Disk, "not known")})
			}
		}
	}
	if human.Printf(w, "\n%s\n%s\n", human.Line(status.Advice.Risk), human.Line(status.Advice.Works)); len(rows) > 0 {
		human.Printf(w, "\n")
		human.Table(w, []string{"DOWN", "HOST", "RACK", "DISK"}, rows)
	}
	human.Printf(w, "\n")
	for _, step := range status.Advice.Steps {
		human.Printf(w, "  to do: %s\n", human.Line(step))
	}
}

// siteFigures returns a site's column, as pairs of a label and a value.
func siteFigures(s *client.SiteStatus) [][2]string {
	number := func(n uint64) string { return humanize.Comma(int64(n)) }
	cleanup, waiting := "not yet", "none"
	if s.CleanupCycle > 0 {
		cleanup = fmt.Sprintf("%v ago (cycle %d)", s.CleanupAge, s.CleanupCycle)
	}
	if s.OldestDeadByteAge > 0 {
		waiting = "for up to " + s.OldestDeadByteAge.String()
	}
	return [][2]string{
		{"Nodes up", fmt.Sprintf("%d of %d", s.NodesUp, s.Nodes)},
		{"More nodes it can lose", s.Tolerance()},
		{"Packs to repair", number(s.DegradedPacks) + " of " + number(s.Packs)},
		{"Backups", number(s.Backups)},
		{"Backups running", number(s.OpenUploads)},
		{"Restores running", number(s.Restores)},
		{"Chunks", number(s.Chunks)},
		{"Duplicate chunks", number(s.DuplicateChunks)},
		{"Size of chunks", human.Bytes(s.ChunkBytes)},
		{"On disk", human.Bytes(s.DiskBytes)},
		{"Free", human.Bytes(s.FreeBytes)},
		{"Last cleanup", cleanup},
		{"Dead bytes on disk", waiting},
	}
}
