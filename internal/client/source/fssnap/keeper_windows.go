package fssnap

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/windows"
)

// On Windows the keeper is a second process of the same program. It holds a record open that has the shadow copy's ID
// as its name. Windows lets nobody delete an open record, or open it alone, so Sweep can tell those that are left over.

// keeperVariable holds the volume, in the environment of a keeper.
const keeperVariable = "LOCKVAULT_KEEP_SHADOW_COPY_OF"

// lastLine starts a keeper's last line, whose rest says why it has failed, if it has. The end of its output could not tell
// that it is done, since a program that COM starts for it may inherit that.
const lastLine = "ended: "

// A keeper never reaches main, so any program that uses this package can serve as one.
func init() {
	if volume := os.Getenv(keeperVariable); volume != "" {
		var failure string
		if err := keep(volume, os.Stdin, os.Stdout); err != nil {
			failure = strings.ReplaceAll(err.Error(), "\n", "; ")
		}
		fmt.Println(lastLine + failure)
		os.Exit(0)
	}
}

// keep makes a shadow copy, prints its device, and removes it once the input ends.
func keep(volume string, in io.Reader, out io.Writer) error {
	folder, err := shadows.records()
	if err == nil {
		err = os.MkdirAll(folder, 0o700)
	}
	if err != nil {
		return err
	}
	id, err := shadows.create(volume)
	if err != nil {
		return err
	}
	record, err := holdRecord(filepath.Join(folder, id), windows.CREATE_NEW)
	if err != nil {
		return errors.Join(err, shadows.remove(id))
	}
	device, err := shadows.device(id)
	if err = errors.Join(err, record.Sync()); err == nil {
		_, _ = fmt.Fprintln(out, device) // if the backup has gone, its end of the input has too
		_, _ = io.Copy(io.Discard, in)
	}
	return errors.Join(err, release(record))
}

func holdRecord(path string, disposition uint32) (*os.File, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, err
	}
	h, err := windows.CreateFile(name, windows.GENERIC_WRITE, 0, nil, disposition, 0, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(h), path), nil
}

// release removes a record's shadow copy, and only then the record.
func release(record *os.File) error {
	if err := errors.Join(shadows.remove(filepath.Base(record.Name())), record.Close()); err != nil {
		return err
	}
	_ = os.Remove(record.Name()) // a sweep has it open, or the next one removes it
	return nil
}

// Sweep removes the shadow copies whose keepers were killed, or lost their power.
func Sweep() error {
	folder, err := shadows.records()
	if err != nil {
		return err
	}
	records, err := os.ReadDir(folder)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range records {
		switch record, failure := holdRecord(filepath.Join(folder, entry.Name()), windows.OPEN_EXISTING); {
		case failure == nil:
			err = errors.Join(err, release(record))
		case !errors.Is(failure, windows.ERROR_SHARING_VIOLATION) && !errors.Is(failure, os.ErrNotExist):
			err = errors.Join(err, failure)
		}
	}
	return err
}

func startKeeper(volume string) (device string, remove func() error, err error) {
	self, err := os.Executable()
	if err != nil {
		return "", nil, err
	}
	keeper := exec.Command(self) //nolint:noctx // it must outlive the backup
	keeper.Env = append(os.Environ(), keeperVariable+"="+volume)
	keeper.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.DETACHED_PROCESS} // Ctrl-C and a closed console do not reach it
	input, err := keeper.StdinPipe()
	if err != nil {
		return "", nil, err
	}
	output, err := keeper.StdoutPipe()
	if err == nil {
		err = keeper.Start()
	}
	if err != nil {
		return "", nil, err
	}
	lines := bufio.NewScanner(output)
	// end follows the keeper's last line.
	end := func() error {
		_ = input.Close() // Wait does too
		err := keeper.Wait()
		if failure, ended := strings.CutPrefix(lines.Text(), lastLine); !ended {
			return fmt.Errorf("the process that keeps the shadow copy has ended early: %v", err)
		} else if failure != "" {
			return errors.New(failure)
		}
		return nil
	}
	if !lines.Scan() || strings.HasPrefix(lines.Text(), lastLine) {
		return "", nil, end()
	}
	return lines.Text(), func() error {
		_ = input.Close() // the keeper meets the end of its input either way
		lines.Scan()
		return end()
	}, nil
}
