package demo

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// The sample is this many files of random text, each a little longer than the last.
const (
	sampleFiles     = 200
	sampleStepLines = 40
)

// chooseFolder returns the real path of the user's folder, or makes a sample in scratch.
func chooseFolder(folder, scratch string) (string, error) {
	if folder == "" {
		folder = filepath.Join(scratch, "sample")
		return folder, writeSample(folder)
	}
	info, err := os.Stat(folder)
	if err != nil {
		return "", vault.Errorf(vault.NotFound, "read the folder: %v", err)
	} else if !info.IsDir() {
		return "", vault.Errorf(vault.Invalid, "%q is not a folder", folder)
	}
	if folder, err = realPath(folder); err != nil {
		return "", err
	}
	if scratch, err = realPath(scratch); err != nil {
		return "", err
	}
	if inside, err := filepath.Rel(folder, scratch); err == nil && filepath.IsLocal(inside) {
		return "", vault.Errorf(vault.Invalid, "%q would hold the demo's own cluster: choose another folder, or set TMPDIR", folder)
	}
	return folder, nil
}

func realPath(path string) (string, error) {
	abs, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(abs)
}

func writeSample(folder string) error {
	for i := range sampleFiles {
		var text []byte
		for line := range i * sampleStepLines {
			text = fmt.Appendf(text, "ward %d, reading %d: %s\n", i, line, rand.Text())
		}
		dir := filepath.Join(folder, fmt.Sprint("ward-", i%10))
		if err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(filepath.Join(dir, fmt.Sprint("chart-", i, ".txt")), text, 0o644)); err != nil {
			return err
		}
	}
	return nil
}

// compare checks every file and symlink of the original that can be read, and counts them.
func compare(ctx context.Context, original, restored string) (files int, err error) {
	err = filepath.WalkDir(original, func(path string, entry fs.DirEntry, unreadable error) error {
		if unreadable != nil || entry.Type()&^fs.ModeSymlink != 0 {
			return ctx.Err()
		}
		want, unreadable := fingerprint(path, entry.Type())
		if unreadable != nil {
			return ctx.Err()
		}
		if got, err := fingerprint(filepath.Join(restored, path[len(original):]), entry.Type()); err != nil || got != want {
			return fmt.Errorf("%q differs from its restored copy: has it changed since the backup?", path)
		}
		files++
		return ctx.Err()
	})
	return files, err
}

func fingerprint(path string, kind fs.FileMode) (string, error) {
	if kind == fs.ModeSymlink {
		return os.Readlink(path)
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return string(hash.Sum(nil)), err
}

// removeTree also removes restored folders that are read-only.
func removeTree(root string) error {
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			err = os.Chmod(path, 0o700)
		}
		return err
	})
	return errors.Join(err, os.RemoveAll(root))
}
