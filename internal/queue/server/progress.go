package server

import (
	"io"
	"net"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/queue/replica"
)

// writeTimeout applies to each writeChunkBytes, so that a slow connection is kept while it makes progress.
const (
	writeTimeout    = 10 * time.Second
	writeChunkBytes = 64 << 10
)

func writeWithTimeout(connection net.Conn, data []byte) error {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if err := connection.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return err
		}
		if _, err := connection.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// progressReader calls reportProgress, if it is set, when bytes arrive, at most once per tick.
type progressReader struct {
	source         io.Reader
	reportProgress func()
	lastReportTime time.Time
}

func (r *progressReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	if count > 0 && r.reportProgress != nil && time.Since(r.lastReportTime) >= replica.TickInterval {
		r.lastReportTime = time.Now()
		r.reportProgress()
	}
	return count, err
}
