// Package demo tells Lockvault's story with real commands on a real cluster. It
// checks each thing that it says, and removes all that it made however it ends.
package demo

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

const recordBytes = 4 << 20

// Outcome is how a command ended.
type Outcome struct {
	Code   int
	Stdout []byte
	Stderr string
}

// Command carries out one lockvault command line.
type Command func(ctx context.Context, stdin io.Reader, args ...string) Outcome

type story struct {
	ctx     context.Context
	out     io.Writer
	command Command
	folder  string
	scratch string

	locked, copied, record backup
}

type backup struct {
	ID           string `json:"id"`
	LogicalBytes uint64 `json:"logical_bytes"`
	NewBytes     uint64 `json:"new_bytes"`
}

// Run tells the story with a folder, or with sample files if that is "".
// It points this process's XDG_CACHE_HOME and XDG_STATE_HOME at its own scratch folder.
func Run(ctx context.Context, folder string, out io.Writer, command Command) (err error) {
	s, began := &story{ctx: ctx, out: out, command: command}, time.Now()
	if s.scratch, err = os.MkdirTemp("", "lockvault-demo-"); err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, s.cleanUp()); err == nil {
			human.Printf(out, "\nDone in %.1f s, and the cluster is removed. To keep one running: lockvault dev up --dir DIR\n", time.Since(began).Seconds())
		}
	}()
	if s.folder, err = chooseFolder(folder, s.scratch); err != nil {
		return err
	}
	if err := errors.Join(os.Setenv("XDG_CACHE_HOME", s.scratch), os.Setenv("XDG_STATE_HOME", s.scratch)); err != nil {
		return err
	}
	for i, chapter := range []struct {
		title string
		tell  func() error
	}{
		{"Start two sites, east and west", s.start},
		{"Back up, and lock the backup for seven years", s.backUp},
		{"Back up the same files from another machine, and a new record from a third", s.deduplicate},
		{"Try to erase the locked backup", s.refuse},
		{"Lose the east site, and restore from west", s.loseASite},
		{"Bring east back, and erase the two unlocked backups", s.erase},
		{"Clean up: the record's chunks go, and the shared ones stay", s.reclaim},
	} {
		human.Printf(out, "\n%d. %s\n", i+1, chapter.title)
		if err := chapter.tell(); err != nil {
			return err
		}
	}
	return nil
}

func (s *story) clusterDir() string { return filepath.Join(s.scratch, "cluster") }

func (s *story) cleanUp() (err error) {
	if cluster, absent := dev.Open(s.clusterDir()); absent == nil {
		err = cluster.Destroy(context.WithoutCancel(s.ctx))
	}
	return errors.Join(err, removeTree(s.scratch))
}

func (s *story) say(format string, args ...any) { human.Printf(s.out, "     "+format+"\n", args...) }

// run shows a command and carries it out. Its JSON goes into result, unless that is nil.
func (s *story) run(result any, stdin io.Reader, args ...string) error {
	_, err := s.expect([]vault.Kind{0}, result, stdin, args...)
	return err
}

// expect is run for a command that must end in one of the given ways. It returns the command's message.
func (s *story) expect(ends []vault.Kind, result any, stdin io.Reader, args ...string) (string, error) {
	human.Printf(s.out, "   $ lockvault %s\n", human.Line(strings.ReplaceAll(strings.Join(args, " "), s.scratch, "$DEMO")))
	return s.quietly(ends, result, stdin, args...)
}

func (s *story) quietly(ends []vault.Kind, result any, stdin io.Reader, args ...string) (string, error) {
	outcome := s.command(s.ctx, stdin, append([]string{"--json", "--config", filepath.Join(s.clusterDir(), "client.json")}, args...)...)
	lines := strings.Split(strings.TrimSpace(outcome.Stderr), "\n")
	message := strings.TrimPrefix(lines[len(lines)-1], "lockvault: ")
	switch {
	case s.ctx.Err() != nil:
		return "", s.ctx.Err()
	case !slices.Contains(ends, vault.Kind(outcome.Code)):
		return "", fmt.Errorf("%s exited %d, not %d: %s", args[0], outcome.Code, uint8(ends[0]), message)
	case result != nil:
		return message, json.Unmarshal(outcome.Stdout, result)
	}
	return message, nil
}

func (s *story) start() error {
	if err := s.run(nil, nil, "dev", "up", "--dir", s.clusterDir()); err != nil {
		return err
	}
	s.say("%d node processes are up, each with its own port and folder.", dev.DefaultNodes)
	return nil
}

func (s *story) backUpFolder(into *backup, flags ...string) error {
	leftOut, err := s.expect([]vault.Kind{0, vault.Incomplete}, into, nil, append([]string{"backup", s.folder}, flags...)...)
	if err != nil {
		return err
	}
	s.say("%s are safe at both sites, and %s had to be sent.", human.Bytes(into.LogicalBytes), human.Bytes(into.NewBytes))
	if leftOut != "" {
		s.say("Note: %s", leftOut)
	}
	return nil
}

func (s *story) backUp() error {
	return s.backUpFolder(&s.locked, "--source", "laptop-1", "--site", "east", "--lock", "7y")
}

func (s *story) deduplicate() error {
	if err := s.backUpFolder(&s.copied, "--source", "laptop-2"); err != nil {
		return err
	}
	if err := s.run(&s.record, io.LimitReader(rand.Reader, recordBytes), "backup", "--stdin-name", "record", "--source", "clinic"); err != nil {
		return err
	}
	stored, err := s.storedBytes()
	if err == nil {
		s.say("Three backups of %s in all take %s of chunks at each site.",
			human.Bytes(s.locked.LogicalBytes+s.copied.LogicalBytes+s.record.LogicalBytes), human.Bytes(stored))
	}
	return err
}

func (s *story) storedBytes() (uint64, error) {
	var status health.Cluster
	if _, err := s.quietly([]vault.Kind{0}, &status, nil, "status", "--wait-healthy", "2m"); err != nil {
		return 0, err
	}
	return status.Sites[0].ChunkBytes, nil
}

func (s *story) refuse() error {
	message, err := s.expect([]vault.Kind{vault.Locked}, nil, nil, "erase", s.locked.ID, "--yes")
	if err == nil {
		s.say("Refused: %s", message)
	}
	return err
}

func (s *story) loseASite() error {
	if err := s.run(nil, nil, "dev", "kill", "--dir", s.clusterDir(), "east"); err != nil {
		return err
	}
	restored := filepath.Join(s.scratch, "restored")
	if err := s.run(nil, nil, "restore", s.locked.ID, restored); err != nil {
		return err
	}
	files, err := compare(s.ctx, s.folder, restored)
	if err == nil {
		s.say("Compared %s with the originals: identical.", human.Count(files, "file"))
	}
	return err
}

func (s *story) erase() error {
	for _, args := range [][]string{
		{"dev", "start", "--dir", s.clusterDir(), "east"},
		{"status", "--wait-healthy", "2m"},
		{"erase", s.copied.ID, "--yes"},
		{"erase", s.record.ID, "--yes"},
	} {
		if err := s.run(nil, nil, args...); err != nil {
			return err
		}
	}
	message, err := s.expect([]vault.Kind{vault.NotFound}, nil, nil, "restore", s.record.ID, filepath.Join(s.scratch, "erased"))
	if err == nil {
		s.say("Gone: %s", message)
	}
	return err
}

func (s *story) reclaim() error {
	before, err := s.storedBytes()
	if err != nil {
		return err
	}
	if err := s.run(nil, nil, "gc", "--wait"); err != nil {
		return err
	}
	after, err := s.storedBytes()
	if err != nil {
		return err
	}
	if after >= before {
		return fmt.Errorf("cleanup left %d of %d bytes", after, before)
	}
	s.say("Each site's chunks went from %s to %s.", human.Bytes(before), human.Bytes(after))
	if err := s.run(nil, nil, "check", "--read-data"); err != nil {
		return err
	}
	s.say("The locked backup is whole at both sites.")
	return nil
}
