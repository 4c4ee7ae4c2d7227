package rpc

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WrapSocket returns a connection whose reads and writes do not notify the Go scheduler that they may
// block, which on a non-blocking socket they cannot. Telling it wakes the runtime's monitor thread,
// and on a node that works in short bursts that costs more than the I/O (journal/queue.md).
// Other connections than plain TCP are returned unchanged.
func WrapSocket(connection net.Conn) net.Conn {
	if metered, isMetered := connection.(*meteredConnection); isMetered {
		return &meteredConnection{Conn: WrapSocket(metered.Conn), byteCount: metered.byteCount}
	}
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	raw, err := tcpConnection.SyscallConn()
	if err != nil {
		return connection
	}
	return &rawSocket{Conn: connection, raw: raw}
}

// maxRawTransferSize bounds a call during which the goroutine cannot be preempted.
const maxRawTransferSize = 1 << 20

// writeCount signals to the race detector that a write precedes the read of its bytes, as package syscall does.
var writeCount atomic.Uint32

type rawSocket struct {
	net.Conn
	raw syscall.RawConn
}

// NetConn returns the wrapped connection, as a TLS connection does.
func (s *rawSocket) NetConn() net.Conn { return s.Conn }

// transferBytes performs read(2) or write(2) on a buffer that is not empty.
func transferBytes(call, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (s *rawSocket) Read(buffer []byte) (count int, err error) {
	if len(buffer) == 0 || len(buffer) > maxRawTransferSize {
		return s.Conn.Read(buffer)
	}
	defer writeCount.Load()
	var errno syscall.Errno
	err = s.raw.Read(func(descriptor uintptr) bool {
		count, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0:
		return 0, io.EOF
	default:
		return count, nil
	}
}

func (s *rawSocket) Write(buffer []byte) (total int, err error) {
	if len(buffer) > maxRawTransferSize {
		return s.Conn.Write(buffer)
	}
	writeCount.Add(1)
	var errno syscall.Errno
	err = s.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; total < len(buffer) && errno == 0; {
			var count int
			count, errno = transferBytes(syscall.SYS_WRITE, descriptor, buffer[total:])
			total += count
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return total, err
}

// setAcknowledgementTimeout is a net.Dialer's Control that applies acknowledgementTimeout.
func setAcknowledgementTimeout(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) { // Without the option, only the recovery from a partition is slower.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
	})
}
