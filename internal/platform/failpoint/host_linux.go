//go:build failpoints

package failpoint

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pollInterval = 50 * time.Millisecond
	// ttlOffset addresses the TTL from a socket filter: SKF_NET_OFF (-0x100000) plus its offset in the IPv4 header.
	ttlOffset = 1<<32 - 0x100000 + 8
)

// Watch applies the failpoint file of the node, now and after each change. Call it before the first socket is opened.
func Watch(nodeName string) error {
	directory := os.Getenv("ZORVANE_FAILPOINT_DIRECTORY")
	if directory == "" {
		return nil
	}
	// Go listens with Multipath TCP where the kernel has it, and such a socket takes neither a TTL nor a filter.
	if err := os.Setenv("GODEBUG", os.Getenv("GODEBUG")+",multipathtcp=0"); err != nil {
		return err
	}
	file := &watchedFile{path: filepath.Join(directory, nodeName)}
	if err := errors.Join(file.apply(), interceptSystemCalls()); err != nil {
		return fmt.Errorf("apply the failpoints in %s: %w", file.path, err)
	}
	go func() {
		for range time.Tick(pollInterval) {
			if err := file.apply(); err != nil {
				slog.Error("the failpoint file cannot be applied", "path", file.path, "error", err)
			}
		}
	}()
	return nil
}

type watchedFile struct {
	path, contents string
	hasChanged     bool
}

func (f *watchedFile) apply() error {
	data, err := os.ReadFile(f.path)
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	// A change is applied twice, because a connection in an accept queue has no descriptor yet.
	wasChanged := f.hasChanged
	if f.hasChanged = string(data) != f.contents; !f.hasChanged && !wasChanged {
		return nil
	}
	current := parsePairs(string(data))
	for name := range parsePairs(f.contents) {
		Set(name, current[name])
	}
	for name, action := range current {
		Set(name, action)
	}
	f.contents = string(data)
	return errors.Join(limitFileSize(), filterOpenSockets())
}

func limitFileSize() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if limit.Cur = limit.Max; IsSet("disk/full") {
		limit.Cur = 0
	}
	return unix.Setrlimit(unix.RLIMIT_FSIZE, &limit)
}

// filterMutex keeps an older filter from being attached after a newer one.
var filterMutex sync.Mutex

func filterOpenSockets() error {
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil {
			filterSocket(descriptor)
		}
	}
	return err
}

// filterSocket makes the kernel drop the packets whose TTL is in network/drop. An accepted socket inherits the filter.
func filterSocket(descriptor int) {
	filterMutex.Lock()
	defer filterMutex.Unlock()
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: ttlOffset}}
	for field := range strings.FieldsSeq(Get("network/drop")) {
		ttl, _ := strconv.Atoi(field)
		program = appendMatch(program, uint32(ttl), 0)
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1})
	// The call fails only for a descriptor that is closed or is not a socket.
	_ = unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// appendMatch appends BPF instructions that return result if the accumulator equals value.
func appendMatch(program []unix.SockFilter, value, result uint32) []unix.SockFilter {
	return append(program,
		unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jf: 1},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: result})
}

// notification and response are the kernel's seccomp_notif and seccomp_notif_resp.
type notification struct {
	id            uint64
	_, _          uint32
	number        int32
	_             uint32
	_             uint64
	descriptor    uint64
	_, _, _, _, _ uint64
}

type response struct {
	id    uint64
	_     int64
	errno int32
	flags uint32
}

// interceptSystemCalls routes this process's own connect, listen and sync calls through handleSystemCall. etcd and the
// S3 server have no hook for their sockets and files.
func interceptSystemCalls() error {
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}}
	for _, number := range []uint32{unix.SYS_CONNECT, unix.SYS_LISTEN, unix.SYS_FSYNC, unix.SYS_FDATASYNC} {
		program = appendMatch(program, number, unix.SECCOMP_RET_USER_NOTIF)
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set no_new_privs: %w", err)
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH |
		unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	filter := &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(filter)))
	if errno != 0 {
		return fmt.Errorf("install the seccomp filter: %w", errno)
	}
	go func() {
		for {
			var call notification
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno == 0 {
				go func() {
					reply := handleSystemCall(call)
					_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&reply)))
				}()
			}
		}
	}()
	return nil
}

func handleSystemCall(call notification) response {
	switch call.number {
	case unix.SYS_CONNECT, unix.SYS_LISTEN:
		if ttl, err := strconv.Atoi(Get("network/mark")); err == nil {
			if call.number == unix.SYS_LISTEN {
				ttl++
			}
			_ = unix.SetsockoptInt(int(call.descriptor), unix.IPPROTO_IP, unix.IP_TTL, ttl) // A Unix socket has no TTL.
		}
		filterSocket(int(call.descriptor))
	default:
		if Hit("disk/sync") != nil {
			return response{id: call.id, errno: -int32(unix.EIO)}
		}
	}
	return response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
}
