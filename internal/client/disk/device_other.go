//go:build !linux

package disk

import "errors"

var errNeedsLinux = errors.New("block devices are supported only on Linux")

func openDevice(string) (Reader, error)           { return nil, errNeedsLinux }
func openDeviceForWriting(string) (Writer, error) { return nil, errNeedsLinux }
