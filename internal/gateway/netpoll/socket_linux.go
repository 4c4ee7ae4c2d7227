package netpoll

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/platform/clock"
)

// maxCallBytes bounds the time for which a system call holds its processor.
const maxCallBytes = 256 << 10

// socket is a connection that the runtime's poller does not know.
type socket struct {
	poller                      *poller
	localAddress, remoteAddress net.Addr
	input, output               direction
	// isDrained means that the last read left no data. input.mutex guards it.
	isDrained bool
	// hasEnded is set once the peer has ended its stream. No further event may follow that.
	hasEnded atomic.Bool

	mutex      sync.RWMutex // Each system call holds it for reading, so that it cannot get a descriptor that was reused.
	descriptor int
	isClosed   atomic.Bool
}

// Adopt closes original, and returns a connection on its socket.
func Adopt(original *net.TCPConn) (Conn, error) {
	defer original.Close()
	p, err := getPoller()
	if err != nil {
		return nil, err
	}
	raw, err := original.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{poller: p, localAddress: original.LocalAddr(), remoteAddress: original.RemoteAddr()}
	for _, d := range [...]*direction{&s.input, &s.output} {
		d.signals, d.timer = make(chan struct{}, 1), time.AfterFunc(time.Hour, d.signal)
		d.timer.Stop()
	}
	controlErr := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(controlErr, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	if err := p.addSocket(s); err != nil {
		return nil, errors.Join(err, unix.Close(s.descriptor))
	}
	return s, nil
}

func (s *socket) Read(buffer []byte) (int, error) {
	s.input.mutex.Lock()
	defer s.input.mutex.Unlock()
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := s.transferBytes(&s.input, unix.SYS_READ, buffer, s.isDrained && !s.hasEnded.Load())
	if s.isDrained = err == nil && count < min(len(buffer), maxCallBytes); err == nil && count == 0 {
		s.isDrained = false
		return 0, io.EOF
	}
	return count, s.wrapError("read", err)
}

func (s *socket) Write(data []byte) (total int, err error) {
	s.output.mutex.Lock()
	defer s.output.mutex.Unlock()
	for count := 0; total < len(data) && err == nil; total += count {
		count, err = s.transferBytes(&s.output, unix.SYS_WRITE, data[total:], false)
	}
	return total, s.wrapError("write", err)
}

// transferBytes makes the system call number until it does not fail with EAGAIN. If mustWait, an event precedes the first call.
func (s *socket) transferBytes(d *direction, number uintptr, buffer []byte, mustWait bool) (int, error) {
	for ; ; mustWait = true {
		if mustWait && !s.isClosed.Load() {
			d.waitForSignal()
		}
		s.mutex.RLock()
		if isClosed := s.isClosed.Load(); isClosed || d.isLate() {
			if s.mutex.RUnlock(); isClosed {
				return 0, net.ErrClosed
			}
			return 0, os.ErrDeadlineExceeded
		}
		// The call never blocks, and a raw one does not wake the runtime's monitor thread.
		count, _, errno := unix.RawSyscall(number, uintptr(s.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(min(len(buffer), maxCallBytes))) //nolint:gosec // The length is that of buffer at most.
		s.mutex.RUnlock()
		if errno == 0 {
			return int(count), nil
		} else if errno != unix.EAGAIN {
			return 0, errno
		}
	}
}

func (s *socket) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: s.localAddress, Addr: s.remoteAddress, Err: err}
}

func (s *socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Swap(true) {
		return s.wrapError("close", net.ErrClosed)
	}
	s.poller.removeSocket(s)
	for _, d := range [...]*direction{&s.input, &s.output} {
		d.timer.Stop()
		d.signal()
	}
	return s.wrapError("close", unix.Close(s.descriptor))
}

func (s *socket) callWhileOpen(operation string, call func() error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed.Load() {
		return s.wrapError(operation, net.ErrClosed)
	}
	return s.wrapError(operation, call())
}

func (s *socket) CloseWrite() error {
	return s.callWhileOpen("close", func() error { return unix.Shutdown(s.descriptor, unix.SHUT_WR) })
}

func (s *socket) SetLinger(seconds int) error {
	var linger unix.Linger
	if seconds >= 0 {
		linger = unix.Linger{Onoff: 1, Linger: int32(seconds)}
	}
	return s.callWhileOpen("set", func() error { return unix.SetsockoptLinger(s.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &linger) })
}

func (s *socket) LocalAddr() net.Addr  { return s.localAddress }
func (s *socket) RemoteAddr() net.Addr { return s.remoteAddress }

func (s *socket) SetDeadline(deadline time.Time) error {
	s.input.setDeadline(deadline)
	s.output.setDeadline(deadline)
	return nil
}

func (s *socket) SetReadDeadline(deadline time.Time) error {
	s.input.setDeadline(deadline)
	return nil
}

func (s *socket) SetWriteDeadline(deadline time.Time) error {
	s.output.setDeadline(deadline)
	return nil
}

// direction is the state of a socket's reads or of its writes.
type direction struct {
	mutex sync.Mutex // Serializes the calls, and guards timerDeadline.
	// signals has a value after an event, a close, or a change of the deadline during a wait.
	signals chan struct{}
	// deadline is an uptime, or 0.
	deadline  atomic.Int64
	isWaiting atomic.Bool
	// timer signals at timerDeadline. It is left running when a wait ends, since most later deadlines are not earlier.
	timer         *time.Timer
	timerDeadline time.Duration
}

func (d *direction) signal() {
	select {
	case d.signals <- struct{}{}:
	default:
	}
}

func (d *direction) setDeadline(deadline time.Time) {
	var uptime time.Duration
	if !deadline.IsZero() {
		const maxTimeout = 1 << 62
		uptime = max(min(time.Until(deadline), maxTimeout)+clock.GetUptime(), 1)
	}
	if d.deadline.Store(int64(uptime)); d.isWaiting.Load() {
		d.signal()
	}
}

func (d *direction) isLate() bool {
	deadline := time.Duration(d.deadline.Load())
	return deadline != 0 && deadline <= clock.GetUptime()
}

// waitForSignal may return early, and returns at the deadline at the latest.
func (d *direction) waitForSignal() {
	d.isWaiting.Store(true)
	defer d.isWaiting.Store(false)
	switch deadline, now := time.Duration(d.deadline.Load()), clock.GetUptime(); {
	case deadline == 0:
	case deadline <= now:
		return
	case deadline < d.timerDeadline || d.timerDeadline <= now:
		d.timer.Reset(deadline - now)
		d.timerDeadline = deadline
	}
	<-d.signals
}
