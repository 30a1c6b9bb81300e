package service

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/svc"
	"golang.org/x/sys/windows/svc/mgr"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/base/winfile"
)

// Name is the service's, as in "net start Lockvault".
const Name = "Lockvault"

const (
	restartPause = time.Minute
	// patience is how long the service may take to start or to stop.
	patience, pollEvery = 2 * time.Minute, 100 * time.Millisecond
)

// Home says where the service has its files.
type Home struct{ Program, Commands, Config, State, Log string }

// MakeHome makes the folders if need be. Only the system and the administrators can read the config, the state and the log.
func MakeHome() (Home, error) {
	if !windows.GetCurrentProcessToken().IsElevated() {
		return Home{}, vault.Errorf(vault.Failed, "only an administrator can manage the service: use a prompt that was run as administrator")
	}
	private, err := winfile.MakePrivateFolder()
	if err != nil {
		return Home{}, err
	}
	top := filepath.Dir(private)
	home := Home{
		Program: filepath.Join(top, "lockvault.exe"), Commands: filepath.Join(top, "commands"),
		Config: filepath.Join(private, "client.json"), State: filepath.Join(private, "state"), Log: filepath.Join(private, "agent.log"),
	}
	return home, os.MkdirAll(home.Commands, 0o700)
}

// Install copies this program into the home, and has Windows run it with some arguments, now and at each start.
// It replaces a service that is there.
func Install(ctx context.Context, home Home, args ...string) error {
	return withService(func(manager *mgr.Mgr, s *mgr.Service) (err error) {
		if s == nil {
			config := mgr.Config{DisplayName: "Lockvault backup agent", Description: "Runs this machine's backup jobs.", StartType: mgr.StartAutomatic}
			if s, err = manager.CreateService(Name, home.Program, config, args...); err != nil {
				return fmt.Errorf("create the service: %w", err)
			}
			defer s.Close()
		} else if err := setCommand(s, append([]string{home.Program}, args...)); err != nil {
			return fmt.Errorf("change the service: %w", err)
		}
		if err := s.SetRecoveryActions([]mgr.RecoveryAction{{Type: mgr.ServiceRestart, Delay: restartPause}}, 0); err != nil {
			return fmt.Errorf("have the service restarted after a failure: %w", err)
		}
		if err := stop(ctx, s); err != nil {
			return err
		}
		// If the program cannot be replaced, the old one runs again.
		return errors.Join(copyProgram(home.Program), start(ctx, s, home))
	})
}

// setCommand has a service run a command line at each start, and leaves its other settings.
func setCommand(s *mgr.Service, args []string) error {
	line, err := windows.UTF16PtrFromString(windows.ComposeCommandLine(args))
	if err != nil {
		return err
	}
	const same = windows.SERVICE_NO_CHANGE
	return windows.ChangeServiceConfig(s.Handle, same, mgr.StartAutomatic, same, line, nil, nil, nil, nil, nil, nil)
}

// Remove stops and deletes the service, and reports whether there was one. It leaves the home.
func Remove(ctx context.Context) (found bool, err error) {
	err = withService(func(_ *mgr.Mgr, s *mgr.Service) error {
		if found = s != nil; !found {
			return nil
		}
		if err := stop(ctx, s); err != nil {
			return err
		}
		return os.NewSyscallError("delete the service", s.Delete())
	})
	return found, err
}

// withService gives nil for a service that is not installed.
func withService(work func(*mgr.Mgr, *mgr.Service) error) error {
	manager, err := mgr.Connect()
	if err != nil {
		return fmt.Errorf("reach the service manager, which needs an administrator: %w", err)
	}
	defer func() { _ = manager.Disconnect() }()
	s, err := manager.OpenService(Name)
	if errors.Is(err, windows.ERROR_SERVICE_DOES_NOT_EXIST) {
		return work(manager, nil)
	} else if err != nil {
		return fmt.Errorf("open the service: %w", err)
	}
	defer s.Close()
	return work(manager, s)
}

func start(ctx context.Context, s *mgr.Service, home Home) error {
	started := false
	err := await(ctx, s, func(state svc.State) (bool, error) {
		switch {
		case state != svc.Stopped:
			return state == svc.Running, nil
		case started:
			return false, fmt.Errorf("it has stopped, and %s may say why", home.Log)
		}
		err := s.Start()
		if started = err == nil; errors.Is(err, windows.ERROR_SERVICE_DATABASE_LOCKED) { // others are being started
			return false, nil
		}
		return false, err
	})
	if err != nil {
		return fmt.Errorf("start the service: %w", err)
	}
	return nil
}

func stop(ctx context.Context, s *mgr.Service) error {
	err := await(ctx, s, func(state svc.State) (bool, error) {
		if state == svc.Running {
			_, _ = s.Control(svc.Stop) // the next look tells
		}
		return state == svc.Stopped, nil
	})
	if err != nil {
		return fmt.Errorf("stop the service: %w", err)
	}
	return nil
}

func await(ctx context.Context, s *mgr.Service, reached func(svc.State) (bool, error)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errors.New("it has not answered for two minutes"))
	defer cancel()
	for ; ctx.Err() == nil; pace.Sleep(ctx, pollEvery) {
		status, err := s.Query()
		if err != nil {
			return err
		}
		if done, err := reached(status.State); done || err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// copyProgram first moves the old program aside, since one that still runs cannot be replaced.
func copyProgram(to string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	from, err := os.Stat(self)
	if present, _ := os.Stat(to); err != nil || os.SameFile(from, present) {
		return err
	}
	content, err := os.ReadFile(self)
	if err != nil {
		return err
	}
	file, err := os.Create(to + ".new")
	if err == nil {
		err = folder.Replace(asideDisk{}, file, file.Name(), to, content)
	}
	if err != nil {
		return fmt.Errorf("copy the program to %s: %w", to, err)
	}
	return nil
}

type asideDisk struct{ folder.OS }

func (d asideDisk) Rename(from, to string) error {
	old := to + ".old"
	if err := d.OS.Rename(to, old); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := d.OS.Rename(from, to); err != nil {
		return errors.Join(err, d.OS.Rename(old, to))
	}
	_ = os.Remove(old) // if it still runs, the next installation replaces it
	return nil
}
