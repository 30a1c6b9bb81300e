//go:build !linux

package disk

import "net"

func describeServer(net.Conn) (process string, images []serverImage) { return "", nil }
