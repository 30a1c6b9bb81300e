package main

import (
	"context"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/fusefs"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func (a *app) mountCommand() *cobra.Command {
	var options fusefs.Options
	command := &cobra.Command{
		Use:   "mount DIR",
		Short: "Serve backups read-only as DIR/SOURCE/ID, until unmounted or interrupted",
		Example: `  lockvault mount /mnt/backups &
  grep -r radiology /mnt/backups/ward-7/latest/etc
  umount /mnt/backups`,
		Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&options.Source, "source", "", "show only the source with this `NAME`")
	command.Flags().BoolVar(&options.FollowLatest, "follow-latest", false, "let latest move on to each new backup, even in the middle of a copy")
	jobFlag(command, &options.Job)
	command.Flag("job").Usage = "let latest lead to the newest backup of this `JOB`, which is given as for restore"
	a.readFlags(command, &options.Read)
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx, stop := untilHangUp(command.Context())
		defer stop()
		c, err := a.connectToMount(ctx, options.Source)
		if err != nil {
			return err
		}
		go c.FollowNodes(ctx)
		options.Read.Opened = a.noteEachBackupOnce(ctx, c)
		options.PassedOver, options.Chose = a.noteParked, a.noteOtherJobs
		options.Failed = a.noteFailures()
		options.Mounted = func() { a.serving("dir", args[0], "serving backups in %s until it is unmounted") }
		return fusefs.Serve(ctx, c, args[0], options)
	}
	return command
}

// connectToMount fails where every look into the mount would.
func (a *app) connectToMount(ctx context.Context, source string) (*client.Client, error) {
	if err := a.needRole(api.Readers, "this credential may not read backups, so it may not mount them"); err != nil {
		return nil, err
	}
	c, err := a.connect()
	if err != nil {
		return nil, err
	}
	for _, err := range c.List(ctx, source) {
		return c, err
	}
	if source != "" {
		a.note("source %q has no backups yet", source)
		a.suggestSource(ctx, source)
	}
	return c, nil
}

// noteEachBackupOnce returns a ReadOptions.Opened that says of a backup what restore would.
func (a *app) noteEachBackupOnce(ctx context.Context, c *client.Client) func(*client.Listing) {
	var noted sync.Map
	return func(l *client.Listing) {
		if _, again := noted.LoadOrStore(l.ID, true); again {
			return
		}
		go func() { // no read waits for it
			options := client.ReadOptions{Opened: a.noteIncomplete}
			a.noteCases(ctx, c, l.ID, &options)
			if ctx.Err() == nil {
				options.Opened(l)
			}
		}()
	}
}

// untilHangUp lets a server clean up when its terminal closes, unless it was started with nohup.
func untilHangUp(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

// serving says that a server is ready at a path. With --json, a program can wait for that value.
func (a *app) serving(field, path, format string) {
	a.note(format, path)
	if a.json {
		a.shown(a.print(map[string]string{field: path}, nil))
	}
}

// failureNoteGap keeps a program that retries, or reads a whole tree in an outage, from flooding the log.
const failureNoteGap = time.Second

// noteFailures returns a function that prints the errors of a server's requests.
func (a *app) noteFailures() func(error) {
	var (
		mu   sync.Mutex // guards last
		last time.Time
	)
	return func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(last) >= failureNoteGap {
			last = time.Now()
			a.note("%v", err)
		}
	}
}
