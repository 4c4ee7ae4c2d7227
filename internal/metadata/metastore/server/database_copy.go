package server

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/zorvane/zorvane/internal/platform/durable"
)

const (
	// copyStream carries the lowest applied index that the caller accepts, and in reply the size of the database and its bytes.
	copyStream = "metastore/database"
	// copyIdleTimeout bounds each read and write, and the wait for the applied index.
	copyIdleTimeout = 5 * time.Second
)

// idleTimeoutConnection fails a read or write after copyIdleTimeout.
type idleTimeoutConnection struct{ net.Conn }

func (c idleTimeoutConnection) Read(buffer []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(copyIdleTimeout)) // After an error, the read fails too.
	return c.Conn.Read(buffer)
}

func (c idleTimeoutConnection) Write(data []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(copyIdleTimeout)) // After an error, the write fails too.
	return c.Conn.Write(data)
}

// sendDatabase serves copyStream. It needs no leader.
func (m *member) sendDatabase(connection net.Conn) error {
	connection = idleTimeoutConnection{connection}
	var minIndex uint64
	if err := binary.Read(connection, binary.LittleEndian, &minIndex); err != nil {
		return err
	}
	running := m.running.Load()
	if running == nil {
		return errNotRunning
	}
	server := running.etcd.Server
	select {
	case <-server.ApplyWait(minIndex):
	case <-time.After(copyIdleTimeout):
		return fmt.Errorf("the applied index is %d: expected at least %d", server.AppliedIndex(), minIndex)
	}
	if !running.storeMutex.TryRLock() {
		return errNotRunning
	}
	defer running.storeMutex.RUnlock()
	snapshot := server.Backend().Snapshot()
	err := binary.Write(connection, binary.LittleEndian, snapshot.Size())
	if err == nil {
		_, err = snapshot.WriteTo(connection)
	}
	return errors.Join(err, snapshot.Close())
}

// copyDatabase replaces the disk by the database of source, and a log that starts after its last applied entry. etcd then
// rejects every member that source has removed, from its first message on. The disk is unchanged after a failed transfer.
func (m *member) copyDatabase(ctx context.Context, source report, header logHeader) error {
	staging := disk{directory: m.disk.directory + ".copying", logger: m.disk.logger}
	if err := errors.Join(os.RemoveAll(staging.directory), os.MkdirAll(datadir.ToSnapDir(staging.directory), 0o700)); err != nil {
		return err
	}
	path := datadir.ToBackendFileName(staging.directory)
	if err := m.receiveDatabase(ctx, source, path); err != nil {
		return rejoinWaitError(fmt.Sprintf("copy the database of %s: %v", source.Name, err))
	}
	database, err := readDatabase(path)
	if err != nil || database.appliedIndex < source.CommitIndex {
		return rejoinWaitError(fmt.Sprintf("the copy of the database of %s has the applied index %d, expected %d, and the error %v",
			source.Name, database.appliedIndex, source.CommitIndex, err))
	}
	if err := errors.Join(staging.createLogAfter(database, header), staging.markCopied()); err != nil {
		return err
	}
	for _, directory := range []string{filepath.Dir(path), datadir.ToMemberDir(staging.directory), staging.directory} {
		if err := durable.SyncDirectory(directory); err != nil {
			return err
		}
	}
	if err := m.disk.discard(); err != nil {
		return err
	}
	if err := os.Rename(staging.directory, m.disk.directory); err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(m.disk.directory))
}

func (m *member) receiveDatabase(ctx context.Context, source report, path string) error {
	dialContext, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	connection, err := m.rpc.DialStream(dialContext, m.config.Members[source.Name], copyStream)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	stream := idleTimeoutConnection{connection}
	var size int64
	if err := errors.Join(binary.Write(stream, binary.LittleEndian, source.CommitIndex), binary.Read(stream, binary.LittleEndian, &size)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, stream, size)
	return errors.Join(err, file.Sync(), file.Close())
}

// createLog creates a log without entries.
func (d disk) createLog(header logHeader) (*wal.WAL, error) {
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: &header.memberID, ClusterID: &header.clusterID})
	if err != nil {
		return nil, err
	}
	file, err := wal.Create(d.logger, datadir.ToWALDir(d.directory), metadata)
	if err != nil {
		return nil, fmt.Errorf("create log: %w", err)
	}
	return file, nil
}

// createLogAfter creates a log whose snapshot is database. etcd takes the membership from the database.
func (d disk) createLogAfter(database databaseState, header logHeader) error {
	file, err := d.createLog(header)
	if err != nil {
		return err
	}
	return errors.Join(
		file.SaveSnapshot(&walpb.Snapshot{Index: &database.appliedIndex, Term: &database.appliedTerm, ConfState: &raftpb.ConfState{}}),
		file.Save(&raftpb.HardState{Term: new(max(header.term, database.appliedTerm)), Commit: &database.appliedIndex}, nil),
		file.Close())
}
