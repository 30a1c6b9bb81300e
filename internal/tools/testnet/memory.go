package testnet

import (
	"context"
	"io"
	"net"
	"sync"
	"syscall"
)

// Memory is a wire.Network inside one process, which works under testing/synctest.
// An address is any string. The zero value is ready to use.
type Memory struct {
	mu        sync.Mutex
	listeners map[string]*memoryListener
	paused    map[string]chan struct{} // closed on resume
}

const memoryBacklog = 1024

// Listen implements wire.Network.
func (m *Memory) Listen(address string) (net.Listener, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.listeners[address] != nil {
		return nil, &net.OpError{Op: "listen", Net: "memory", Err: syscall.EADDRINUSE}
	}
	if m.listeners == nil {
		m.listeners = map[string]*memoryListener{}
	}
	m.listeners[address] = &memoryListener{m, address, make(chan net.Conn, memoryBacklog)}
	return m.listeners[address], nil
}

// Dial implements wire.Network.
func (m *Memory) Dial(_ context.Context, address string) (net.Conn, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	listener := m.listeners[address]
	if listener == nil || len(listener.backlog) == memoryBacklog {
		return nil, &net.OpError{Op: "dial", Net: "memory", Err: syscall.ECONNREFUSED}
	}
	client, near := net.Pipe()
	far, server := net.Pipe()
	go m.carry(address, far, near)
	go m.carry(address, near, far)
	listener.backlog <- server
	return client, nil
}

// Pause holds all traffic of the connections to an address, until resume is called.
func (m *Memory) Pause(address string) (resume func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.paused == nil {
		m.paused = map[string]chan struct{}{}
	}
	gate := make(chan struct{})
	m.paused[address] = gate
	return sync.OnceFunc(func() { close(gate) })
}

// carry gives one direction the buffer that net.Pipe lacks.
func (m *Memory) carry(address string, to io.WriteCloser, from io.ReadCloser) {
	defer func() { _ = to.Close() }()
	for buffer := make([]byte, 16<<10); ; {
		n, err := from.Read(buffer)
		m.mu.Lock()
		gate := m.paused[address]
		m.mu.Unlock()
		if gate != nil {
			<-gate
		}
		if err != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}

type memoryListener struct {
	network *Memory
	address string
	backlog chan net.Conn
}

func (l *memoryListener) Accept() (net.Conn, error) {
	if conn, ok := <-l.backlog; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *memoryListener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.address] == l {
		delete(l.network.listeners, l.address)
		close(l.backlog)
		for conn := range l.backlog {
			_ = conn.Close()
		}
	}
	return nil
}

func (l *memoryListener) Addr() net.Addr { return &net.UnixAddr{Name: l.address, Net: "memory"} }
