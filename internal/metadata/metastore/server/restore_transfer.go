package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/platform/durable"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

const (
	// restoreStream carries a restoreHeader in JSON and the file's bytes, and in reply an error message in JSON, which is empty after a success.
	restoreStream = "metastore/restore"
	// The data directory has the received file until the member serves, and its source until the directory is emptied.
	receivedFileName, receivedSourceName = "restore.db", "restore-source"
	// receivingDirectoryName has the files that are still arriving.
	receivingDirectoryName = "restore-receiving"
	// memberStartTimeout is how long a restore waits for a member that does not answer.
	memberStartTimeout = 15 * time.Second
	// restoreStepTimeout bounds a member's sync of the file, and the creation of the cluster. It allows for several gigabytes.
	restoreStepTimeout = 10 * time.Minute
)

var errNotEmpty = errors.New("the member has data, or is creating a cluster")

type restoreHeader struct {
	Source string `json:"source"`
	Size   int64  `json:"size"`
}

// receivedFile is a complete file for the rejoin check, which alone changes what the member creates a cluster from.
type receivedFile struct {
	path, source, origin string
	result               chan error
}

func (r *report) isEmpty() bool { return r.LastIndex == 0 && !r.IsDamaged && !r.IsRunning }

func (m *member) getDataPath(name string) string { return filepath.Join(m.node.DataDirectory, name) }

// loadReceivedFile continues a restore that an earlier process of this member took part in.
func (m *member) loadReceivedFile() error {
	if err := os.RemoveAll(m.getDataPath(receivingDirectoryName)); err != nil {
		return err
	}
	source, err := os.ReadFile(m.getDataPath(receivedSourceName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if _, err := os.Stat(m.getDataPath(receivedFileName)); err == nil {
		m.config.Bootstrap, m.config.Restore = false, m.getDataPath(receivedFileName)
	}
	m.restoreSource = string(source)
	return err
}

// receiveRestoreFile serves restoreStream.
func (m *member) receiveRestoreFile(connection net.Conn) (err error) {
	stream := idleTimeoutConnection{connection}
	if err := os.MkdirAll(m.getDataPath(receivingDirectoryName), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(m.getDataPath(receivingDirectoryName), "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	var header restoreHeader
	decoder := json.NewDecoder(stream)
	if err = decoder.Decode(&header); err == nil {
		_, err = io.CopyN(file, io.MultiReader(decoder.Buffered(), stream), header.Size)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	received := receivedFile{path: file.Name(), source: header.Source, result: make(chan error)}
	if received.origin, err = computeOrigin(Config{Restore: received.path}); err != nil {
		return err
	}
	select {
	case m.receivedFiles <- received:
		return <-received.result
	case <-time.After(copyIdleTimeout):
		return errNotEmpty
	}
}

func (m *member) serveRestoreStream(connection net.Conn) {
	message := ""
	if err := m.receiveRestoreFile(connection); err != nil {
		message = err.Error()
	}
	m.logger.Info("received a file to restore", "error", message)
	_ = json.NewEncoder(idleTimeoutConnection{connection}).Encode(message) // The caller reports a missing reply.
}

// adoptReceivedFile makes received the origin of a member that waits in the rejoin check with the report self.
func (m *member) adoptReceivedFile(self *report, received receivedFile) error {
	if !self.isEmpty() {
		return errNotEmpty
	}
	if err := os.Rename(received.path, m.getDataPath(receivedFileName)); err != nil {
		return err
	}
	m.config.Restore, m.origin, m.restoreSource = m.getDataPath(receivedFileName), received.origin, received.source
	self.Origin, self.RestoreSource = m.origin, m.restoreSource
	m.rejoinReport.Store(new(*self))
	return errors.Join(os.WriteFile(m.getDataPath(receivedSourceName), []byte(received.source), 0o600), durable.SyncDirectory(m.node.DataDirectory))
}

// Restorer creates a cluster on members that were started with empty disks.
type Restorer struct {
	RPC *rpc.Client
	// Members is [Config.Members].
	Members map[string]string
	// Source describes the file. A repetition with the same Source continues where the last attempt ended.
	Source string
	// CreateFile returns the path of a file for [Config.Restore]. It is called at most once.
	CreateFile func(context.Context) (string, error)
}

// RestoreMembers returns nil once every member runs in a cluster that was created from r.Source. It changes no member that has data.
func (r Restorer) RestoreMembers(ctx context.Context) error {
	reports, err := r.waitForReports(ctx, memberStartTimeout, func(*report) error { return nil })
	if err != nil {
		return err
	}
	var occupied []string
	hasSource, hasOneOrigin := true, true
	for _, member := range reports {
		if !member.isEmpty() {
			occupied = append(occupied, member.Name)
		}
		hasSource, hasOneOrigin = hasSource && member.RestoreSource == r.Source, hasOneOrigin && member.Origin != "" && member.Origin == reports[0].Origin
	}
	switch {
	case len(occupied) > 0 && !hasSource:
		return fmt.Errorf("the members %s have data: to restore %s, stop every member, empty its data directory, and start it without --bootstrap and --restore",
			strings.Join(occupied, ", "), r.Source)
	case len(occupied) == 0 && (!hasSource || !hasOneOrigin): // Members that agree on a file may have begun to create the cluster.
		if err := r.sendFile(ctx); err != nil {
			return err
		}
	}
	_, err = r.waitForReports(ctx, restoreStepTimeout, func(member *report) error {
		if !member.IsCaughtUp {
			return errors.New("it has not started: its log has the cause")
		}
		return nil
	})
	return err
}

// waitForReports returns the report of every member, in order of name, once check accepts all of them.
func (r Restorer) waitForReports(ctx context.Context, timeout time.Duration, check func(*report) error) ([]*report, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var reports []*report
	for _, name := range slices.Sorted(maps.Keys(r.Members)) {
		for backoff := (retry.Backoff{}); ; {
			member, err := reportProcedure.Call(ctx, r.RPC, r.Members[name], &struct{}{})
			if err == nil && member.Name != name {
				return nil, fmt.Errorf("--members has %s at %s, where %s answers", name, r.Members[name], member.Name)
			}
			if err == nil {
				err = check(member)
			}
			if err == nil {
				reports = append(reports, member)
				break
			}
			if !backoff.Wait(ctx) {
				return nil, fmt.Errorf("member %s at %s: %w", name, r.Members[name], err)
			}
		}
	}
	return reports, nil
}

func (r Restorer) sendFile(ctx context.Context) error {
	path, err := r.CreateFile(ctx)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for name, url := range r.Members {
		group.Go(func() error {
			if err := r.sendFileTo(ctx, url, io.NewSectionReader(file, 0, info.Size())); err != nil {
				return fmt.Errorf("send the file to member %s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r Restorer) sendFileTo(ctx context.Context, url string, file *io.SectionReader) error {
	ctx, cancel := context.WithTimeout(ctx, restoreStepTimeout)
	defer cancel()
	connection, err := r.RPC.DialStream(ctx, url, restoreStream)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	header, err := json.Marshal(restoreHeader{Source: r.Source, Size: file.Size()})
	if err == nil {
		_, err = io.Copy(connection, io.MultiReader(strings.NewReader(string(header)), file))
	}
	var message string
	if err == nil {
		err = json.NewDecoder(connection).Decode(&message)
	}
	if err == nil && message != "" {
		err = errors.New(message)
	}
	return err
}
