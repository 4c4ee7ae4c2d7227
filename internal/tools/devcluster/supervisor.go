package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/tuning"
)

const (
	logDirectory = "logs"
	restartDelay = time.Second
	// stopTimeout is the time from SIGTERM to SIGKILL in each of the two stages of a shutdown.
	stopTimeout = 2 * time.Second
)

// process is one node and its command line.
type process struct {
	Node
	role        role
	cpus        cpuRange
	arguments   []string
	environment []string
	cancel      context.CancelFunc
	done        chan struct{}
}

func (p *process) addArguments(arguments ...string) { p.arguments = append(p.arguments, arguments...) }

// supervisor keeps every process running.
type supervisor struct {
	directory  string
	executable string
	logger     *slog.Logger
	processes  []*process
	// isNew is true until the cluster has been ready once. Only then may the metastore start from empty disks.
	isNew atomic.Bool

	mutex sync.Mutex // guards the PID of each process, and cluster.json
}

func (s *supervisor) start() (err error) {
	if s.executable, err = os.Executable(); err != nil {
		return err
	}
	for _, p := range s.processes {
		var ctx context.Context
		ctx, p.cancel = context.WithCancel(context.Background())
		p.done = make(chan struct{})
		go s.supervise(ctx, p)
	}
	return nil
}

// stop ends the stateless nodes, and then those that they depend on.
func (s *supervisor) stop() {
	for _, isStateful := range []bool{false, true} {
		stage := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.cancel == nil || p.role.isStateful != isStateful })
		for _, p := range stage {
			p.cancel()
		}
		for _, p := range stage {
			<-p.done
		}
	}
}

func (s *supervisor) supervise(ctx context.Context, p *process) {
	defer close(p.done)
	// The parent-death signal is sent when the thread that started the child exits. The thread stays locked,
	// so that no other goroutine gets its scheduling class.
	runtime.LockOSThread()
	if err := p.role.class.applyToThread(); err != nil {
		s.logger.Debug("node runs with the default scheduling class", "node", p.Name, "error", err)
	}
	if p.cpus.count > 0 {
		if err := p.cpus.applyToThread(); err != nil {
			s.logger.Error("--cpus has no effect", "node", p.Name, "error", err)
		}
	}
	tuning.Roles[p.Role].ApplyToChildren()
	logPath := filepath.Join(s.directory, logDirectory, p.Name+".log")
	for {
		err := s.runOnce(ctx, p, logPath)
		if ctx.Err() == nil {
			s.logger.Warn("node exited; restarting it", "node", p.Name, "cause", err, "log", logPath)
		}
		if !retry.Sleep(ctx, restartDelay) {
			return
		}
	}
}

func (s *supervisor) runOnce(ctx context.Context, p *process, logPath string) error {
	command := exec.CommandContext(ctx, s.executable, p.arguments...)
	if p.Role == "metastore" && s.isNew.Load() {
		command.Args = append(command.Args, "--bootstrap")
	}
	command.Env = append(os.Environ(), p.environment...)
	command.SysProcAttr = newProcessAttributes()
	command.WaitDelay = stopTimeout
	command.Cancel = func() error {
		return errors.Join(command.Process.Signal(syscall.SIGTERM), command.Process.Signal(syscall.SIGCONT))
	}
	// A node runs without a log if the disk is too full to create one.
	if logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600); err == nil {
		defer logFile.Close()
		command.Stdout, command.Stderr = logFile, logFile
	}
	if err := command.Start(); err != nil {
		return err
	}
	if err := s.recordPID(p, command.Process.Pid); err != nil {
		s.logger.Error("cluster.json is out of date", "error", err)
	}
	return cmp.Or(command.Wait(), errors.New("exit status 0"))
}

// recordPID rewrites cluster.json, once every node has a PID: a reader that signalled PID 0 would signal itself.
func (s *supervisor) recordPID(started *process, pid int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	started.PID = pid
	var contents manifest
	for _, p := range s.processes {
		if p.PID == 0 {
			return nil
		}
		contents.Nodes = append(contents.Nodes, p.Node)
	}
	if err := writeJSON(filepath.Join(s.directory, manifestFile), contents); err != nil {
		return fmt.Errorf("record PID %d of %s: %w", pid, started.Name, err)
	}
	return nil
}
