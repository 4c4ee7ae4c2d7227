package ingestapi

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// The format is specified in docs/formats/metadata.md.
const (
	keyReportFileName     = "event-keys"
	keyReportVersion      = 1
	keyReportChecksumSize = 4
	// keyReportSaveInterval bounds the age of the keys that a killed gateway no longer counts.
	keyReportSaveInterval = 250 * time.Millisecond
)

// keyReportFile carries a gateway's keyReport across a restart.
type keyReportFile struct {
	Version int
	// Gateway keeps two gateways with copies of one data directory from sharing an InstanceID.
	Gateway string
	Report  *keyReport
}

// RestoreKeyReport counts the event keys that the previous process left in the queue. Call it before the first request.
func (a *API) RestoreKeyReport() {
	if report := readKeyReport(a.node.DataDirectory, a.node.Name); report != nil && len(report.Backlogs) > 0 {
		a.claimSpace.restoreLocalReport(report)
		view := a.Views.GetView()
		a.claimSpace.refreshUsage(a.Queue, view, a.fetchKeyReports(view))
	}
}

// SaveKeyReports writes the gateway's report whenever it has new keys, until ctx ends.
func (a *API) SaveKeyReports(ctx context.Context) {
	var savedKeyCount int64
	saveReport := func() {
		report := a.claimSpace.cloneLocalReport()
		if report.TotalKeyCount == savedKeyCount {
			return
		}
		if err := writeKeyReport(a.node.DataDirectory, a.node.Name, report); err != nil {
			a.node.Logger.Debug("cannot save the counts of event keys", "error", err)
			return
		}
		savedKeyCount = report.TotalKeyCount
	}
	retry.RepeatUntilDone(ctx, keyReportSaveInterval, saveReport)
	saveReport()
}

// writeKeyReport does not sync the file, which would compete with a queue node on the same disk.
func writeKeyReport(directory, gatewayName string, report *keyReport) error {
	content, err := json.Marshal(keyReportFile{Version: keyReportVersion, Gateway: gatewayName, Report: report})
	if err != nil {
		return err
	}
	path := filepath.Join(directory, keyReportFileName)
	if err := os.WriteFile(path+".tmp", binary.LittleEndian.AppendUint32(content, crc32c.Checksum(content)), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// readKeyReport returns nil unless directory has an intact report of gatewayName.
func readKeyReport(directory, gatewayName string) *keyReport {
	content, err := os.ReadFile(filepath.Join(directory, keyReportFileName))
	size := len(content) - keyReportChecksumSize
	if err != nil || size < 0 || crc32c.Checksum(content[:size]) != binary.LittleEndian.Uint32(content[size:]) {
		return nil
	}
	var file keyReportFile
	if json.Unmarshal(content[:size], &file) != nil || file.Version != keyReportVersion || file.Gateway != gatewayName {
		return nil
	}
	return file.Report
}
