package client

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// isRetransmitting reports whether the oldest unacknowledged TCP segment has timed out, which takes at least 200 ms.
func isRetransmitting(socket syscall.Conn) (hasTimedOut bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // A closed socket leaves hasTimedOut false.
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			hasTimedOut = err == nil && info.Retransmits > 0
		})
	}
	return hasTimedOut
}
