package fssnap

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/mxk/go-vss"

	"github.com/lockvault/lockvault/internal/base/winfile"
)

// shadows makes and removes shadow copies. Tests put another in its place.
var shadows provider = shadowService{}

type provider interface {
	create(volume string) (id string, err error)
	device(id string) (string, error)
	// remove succeeds for one that is gone already.
	remove(id string) error
	// records is the folder that has a file for each shadow copy that is ours.
	records() (string, error)
}

// shadowService is the Volume Shadow Copy Service.
type shadowService struct{}

func (shadowService) create(volume string) (string, error) { return vss.Create(volume) }

func (shadowService) device(id string) (string, error) {
	shadow, err := vss.Get(id)
	if err != nil {
		return "", err
	}
	return shadow.DeviceObject, nil
}

func (shadowService) remove(id string) error {
	all, err := vss.List("")
	for _, shadow := range all {
		if strings.EqualFold(shadow.ID, id) {
			return shadow.Remove()
		}
	}
	return err
}

func (shadowService) records() (string, error) {
	private, err := winfile.MakePrivateFolder()
	return filepath.Join(private, "shadow-copies"), err
}

// Take makes a shadow copy of the volume that holds a path. That needs an administrator. Windows holds all writes
// back meanwhile, so no file is busy. warn hears of older shadow copies that could not be removed.
func Take(path string, _ bool, warn func(error)) (*Snapshot, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	resolved, err := winfile.Resolve(path)
	if err != nil {
		return nil, err
	}
	volume, inside, err := vss.SplitVolume(resolved)
	if err != nil {
		return nil, err
	}
	if err := Sweep(); errors.Is(err, os.ErrPermission) {
		return nil, errors.New("that needs an administrator")
	} else if err != nil {
		warn(fmt.Errorf("the shadow copy of an earlier backup could not be removed: %w", err))
	}
	device, remove, err := startKeeper(volume)
	if err != nil {
		return nil, err
	}
	if inside == "." {
		inside = ""
	}
	return &Snapshot{Path: device + `\` + inside, Remove: remove}, nil
}
