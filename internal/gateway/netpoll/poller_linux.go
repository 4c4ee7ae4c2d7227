package netpoll

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pollInterval = 4 * time.Millisecond
	// Coalescing starts once minSocketCount sockets have had events within one pollInterval, and ends with a poll that finds none. So a
	// lone client never waits for it.
	minSocketCount = 3
	maxEventCount  = 1024
)

// poller is an edge-triggered epoll instance, and the goroutine that reads it for the life of the process.
type poller struct {
	descriptor int
	// watcher is a second epoll instance, which the runtime's poller watches and which has the first as its only member. Changing that
	// member's events takes constant time. Adding the first to the runtime's poller each time would make the kernel visit every socket.
	watcher           syscall.RawConn
	watcherDescriptor int

	mutex sync.Mutex // Guards sockets.
	// sockets is keyed by descriptor. An event of a closed socket may reach the next one with its descriptor, which only retries a call.
	sockets map[int32]*socket
}

var getPoller = sync.OnceValues(func() (*poller, error) {
	p := &poller{sockets: map[int32]*socket{}}
	var err error
	for _, descriptor := range []*int{&p.descriptor, &p.watcherDescriptor} {
		if *descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return nil, os.NewSyscallError("epoll_create1", err)
		}
	}
	if err := unix.EpollCtl(p.watcherDescriptor, unix.EPOLL_CTL_ADD, p.descriptor, &unix.EpollEvent{}); err != nil {
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	if err := unix.SetNonblock(p.watcherDescriptor, true); err != nil { // os.NewFile requires it.
		return nil, os.NewSyscallError("fcntl", err)
	}
	if p.watcher, err = os.NewFile(uintptr(p.watcherDescriptor), "epoll").SyscallConn(); err != nil {
		return nil, err
	}
	go p.run()
	return p, nil
})

func (p *poller) addSocket(s *socket) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.descriptor)}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	p.sockets[event.Fd] = s
	return nil
}

func (p *poller) removeSocket(s *socket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, s.descriptor, nil) // A child process may hold the socket until its exec.
	delete(p.sockets, int32(s.descriptor))
}

func (p *poller) run() {
	events := make([]unix.EpollEvent, maxEventCount)
	for {
		_ = p.dispatchUntilBusy(events) // It fails only if the runtime cannot watch an epoll instance, which coalescing does not need.
		for count := 1; count > 0; count = len(p.dispatchEvents(events)) {
			if count < maxEventCount {
				time.Sleep(pollInterval)
			}
		}
	}
}

// dispatchUntilBusy dispatches each event at once. For that time, the runtime's poller watches the epoll instance.
func (p *poller) dispatchUntilBusy(events []unix.EpollEvent) error {
	if err := p.setWatchedEvents(unix.EPOLLIN | unix.EPOLLET); err != nil {
		return err
	}
	defer p.setWatchedEvents(0) //nolint:errcheck // A failure would only cause needless wake-ups.
	active, startedAt := map[int32]bool{}, time.Now()
	return p.watcher.Read(func(uintptr) (isBusy bool) {
		if now := time.Now(); now.Sub(startedAt) > pollInterval {
			clear(active)
			startedAt = now
		}
		takeEvents(p.watcherDescriptor, events) // gVisor reports no further event of the watcher while this one is pending.
		for _, event := range p.dispatchEvents(events) {
			active[event.Fd] = true
		}
		return len(active) >= minSocketCount
	})
}

func (p *poller) setWatchedEvents(events uint32) error {
	return unix.EpollCtl(p.watcherDescriptor, unix.EPOLL_CTL_MOD, p.descriptor, &unix.EpollEvent{Events: events})
}

// takeEvents returns the pending events of the epoll instance with descriptor, in buffer.
func takeEvents(descriptor int, buffer []unix.EpollEvent) []unix.EpollEvent {
	// Without a timeout the call neither blocks nor is interrupted.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0) //nolint:gosec // The kernel fills buffer.
	if errno != 0 {
		panic(fmt.Sprintf("epoll_pwait on descriptor %d: %v", descriptor, errno))
	}
	return buffer[:count]
}

// dispatchEvents wakes the goroutines of the sockets that have events, and returns those.
func (p *poller) dispatchEvents(buffer []unix.EpollEvent) []unix.EpollEvent {
	events := takeEvents(p.descriptor, buffer)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		s := p.sockets[event.Fd]
		if s == nil {
			continue
		}
		if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			s.hasEnded.Store(true)
		}
		if event.Events&^unix.EPOLLOUT != 0 {
			s.input.signal()
		}
		if event.Events&(unix.EPOLLOUT|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			s.output.signal()
		}
	}
	return events
}
