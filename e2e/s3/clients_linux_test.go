package s3

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// The test runs the manual's own commands.
func TestClientsRoundTripATreeByTheManual(t *testing.T) {
	recipes := startCluster(t).Recipes(t.TempDir())
	// These give restic's prune something to remove and to repack, and have rclone set a time by copying an object onto itself.
	const anotherSnapshot = "diff -r data restored\nrm data/dir0/file0 restored/dir0/file0\n(cd data && restic backup .)\n"
	const newTimes = "touch -d 2020-02-02 data/large data/dir0/file0\nrclone sync data vault:shares/data\nrclone check data vault:shares/data\n"
	for program, script := range map[string]string{
		"aws":    recipes["AWS CLI"][0],
		"rclone": recipes["rclone"][0] + newTimes,
		"restic": recipes["restic"][0] + anotherSnapshot + recipes["restic"][1],
	} {
		t.Run(program, func(t *testing.T) {
			needtest.Program(t, program)
			home := t.TempDir()
			for seed, file := range []struct {
				name string
				size int
			}{{"empty", 0}, {"dir0/file0", 300_000}, {"dir0/a b+c&d%20é.txt", 100}, {"dir0.txt", 5}, {"large", 21 << 20}} {
				e2e.WriteFile(t, filepath.Join(home, "data", file.name), e2e.RandomBytes(uint64(seed), file.size))
			}
			command := exec.CommandContext(t.Context(), "sh", "-ec", recipes[""][0]+script+"diff -r data restored")
			command.Dir, command.Env = home, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home, "LC_ALL=C.UTF-8", "RCLONE_S3_UPLOAD_CUTOFF=10M"}
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}

func TestF227_ResticsRecipeWorksUnderAHoldAndWithASiteAway(t *testing.T) {
	needtest.Program(t, "restic")
	needtest.Program(t, "aws")
	s, home := startCluster(t), t.TempDir()
	recipes := s.Recipes(t.TempDir())
	run := func(script string) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute) // restic repeats a refused write for much longer
		defer cancel()
		command := exec.CommandContext(ctx, "sh", "-ec", recipes[""][0]+script)
		command.Dir, command.Env = home, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home}
		command.WaitDelay = e2e.OutputDelay
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	e2e.WriteFile(t, filepath.Join(home, "data", "chart"), e2e.RandomBytes(1, 1000))
	run(recipes["restic"][0])
	lines := strings.SplitAfter(recipes["restic"][0], "\n")
	settings, backup, restore := lines[0], lines[2], lines[3]

	s.OK("hold", "--source", "s3:restic", "--name", "suit", "--reason", "an order")
	run(settings + recipes["restic"][2] + recipes["restic"][1] + backup)

	s.Dev("kill", "west")
	run(settings + "rm -r restored\nexec " + restore)
	run("diff -r data restored")
}
