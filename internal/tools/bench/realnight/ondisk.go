package realnight

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/nbd"
)

const (
	bitmapName = "nightly"
	// sectorBytes divides the size of any qcow2 disk.
	sectorBytes = 512
)

// onDisk keeps a machine in real storage, so that its backups can use what that knows of its changes.
// A file server is a btrfs subvolume, and an image is a qcow2 disk with a dirty bitmap. A dump stays a stream.
type onDisk struct {
	path   string
	last   client.BackupID
	served func() error // waits for qemu-nbd, which ends with its one client
}

// inWholeSectors returns the machine with its image, if it has one, cut to a size that QEMU can have.
func (m *machine) inWholeSectors() *machine {
	cut := *m
	if m.kind == images {
		cut.files = slices.Clone(m.files)
		cut.files[0].content = content{{seed: m.files[0].content[0].seed, end: max(m.files[0].size()/sectorBytes, 1) * sectorBytes}}
	}
	return &cut
}

func runTool(ctx context.Context, name string, args ...string) error {
	if output, err := exec.CommandContext(ctx, name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}

// prepare makes the day's changes, and returns the night's input.
func (d *onDisk) prepare(ctx context.Context, m *machine, night int) (client.Input, error) {
	switch m.kind {
	case fileServers:
		return client.Snapshot(d.path), d.writeFiles(ctx, m, night)
	case images:
		if err := d.writeImage(ctx, m, night); err != nil {
			return client.Input{}, err
		}
		uri, err := d.serve(ctx, "--read-only", "--bitmap", bitmapName)
		return client.ChangedImage(m.files[0].path, uri, bitmapName, d.last.String()), err
	}
	return m.input(), nil
}

func (d *onDisk) writeFiles(ctx context.Context, m *machine, night int) (err error) {
	if night == 1 {
		err = runTool(ctx, "btrfs", "subvolume", "create", d.path)
	}
	for _, f := range m.files {
		if err == nil && f.night == night {
			err = writeFile(filepath.Join(d.path, f.path), f.content)
		}
	}
	return err
}

func writeFile(path string, c content) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, io.NewSectionReader(c, 0, c.size()))
	return errors.Join(err, out.Close())
}

func (d *onDisk) writeImage(ctx context.Context, m *machine, night int) (err error) {
	image, written, reset := m.files[0], m.written, "--clear"
	if night == 1 {
		written, reset = [][2]int64{{0, image.size()}}, "--add"
		err = runTool(ctx, "qemu-img", "create", "-f", "qcow2", d.path, strconv.FormatInt(image.size(), 10))
	} else {
		err = d.served()
	}
	if err := errors.Join(err, runTool(ctx, "qemu-img", "bitmap", reset, d.path, bitmapName)); err != nil {
		return err
	}
	uri, err := d.serve(ctx)
	if err != nil {
		return err
	}
	export, err := nbd.Dial(ctx, uri, "")
	if err != nil {
		return err
	}
	buffer := make([]byte, 1<<20)
	for i := 0; i < len(written) && err == nil; i++ {
		offset, length := written[i][0], written[i][1]
		_, err = io.CopyBuffer(io.NewOffsetWriter(export, offset), io.NewSectionReader(image, offset, length), buffer)
	}
	return errors.Join(err, export.Close(), d.served())
}

func (d *onDisk) serve(ctx context.Context, options ...string) (uri string, err error) {
	socket, ready := d.path+".socket", d.path+".pid"
	server := exec.CommandContext(ctx, "qemu-nbd", append(options, "--socket", socket, "--pid-file", ready, d.path)...)
	if err := errors.Join(os.RemoveAll(ready), server.Start()); err != nil {
		return "", err
	}
	ended := make(chan error, 1)
	go func() { ended <- server.Wait() }()
	d.served = func() error { return <-ended }
	for len(ended) == 0 {
		if _, err := os.Stat(ready); err == nil {
			return "nbd+unix:///?socket=" + socket, nil
		}
		pace.Sleep(ctx, 10*time.Millisecond)
	}
	return "", fmt.Errorf("qemu-nbd could not serve %s: %v", d.path, d.served())
}
