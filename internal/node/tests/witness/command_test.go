package witness_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestEX8_TheLastDumpBeforeEachEditOfItsCommandStays(t *testing.T) {
	atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
		// dumps returns the last of several runs. An agent of 0.8.0 notes no command.
		dumps := func(command string, runs int) (last client.BackupID) {
			options := client.BackupOptions{Job: "dump"}
			if command != "" {
				options.Labels = map[string]string{api.CommandLabel: command}
			}
			for run := range runs {
				last = w.save(client.Stream("dump.sql", strings.NewReader(fmt.Sprintf("%20s %d", command, run))), options)
			}
			return last
		}
		dumps("", 2)
		records, billing := dumps("records", 7), dumps("billing", 1)
		payroll := dumps("payroll", 7)
		require.Equal(t, ids{records, billing, payroll}, w.left())

		recordsAgain := dumps("records", 1)
		require.Equal(t, ids{billing, payroll, recordsAgain}, w.left())
	})
}
