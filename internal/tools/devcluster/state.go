package devcluster

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/zorvane/zorvane/internal/platform/freeport"
)

const (
	stateFile         = "supervisor.json"
	adminTokenFile    = "admin-token"
	minMetastoreCount = 3
	// zonedMetastoreCount leaves three members after the loss of one zone of three, and those tolerate a restart.
	zonedMetastoreCount = 5
	portWaitTimeout     = 3 * time.Second
	// exitWaitTimeout, which is below portWaitTimeout, is how long all other listeners together wait for their saved ports.
	exitWaitTimeout = 2 * time.Second
)

// state is what the supervisor keeps between runs.
type state struct {
	Secret         string         `json:"secret"`
	AdminToken     string         `json:"admin_token"`
	IsBootstrapped bool           `json:"bootstrapped"`
	ObjectStores   int            `json:"object_stores"`
	Queues         int            `json:"queues"`
	Metastores     int            `json:"metastores"`
	Ports          map[string]int `json:"ports"`

	directory    string
	reservations []io.Closer
	// exitDeadline is when the nodes of an earlier supervisor count as gone.
	exitDeadline time.Time
}

func loadState(config Config) (*state, error) {
	s := &state{Secret: rand.Text(), AdminToken: rand.Text(), Metastores: minMetastoreCount, Ports: map[string]int{}, directory: config.DataDir}
	if err := readJSON(filepath.Join(s.directory, stateFile), s); errors.Is(err, fs.ErrNotExist) {
		if config.Zones >= 3 {
			s.Metastores = zonedMetastoreCount
		}
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", stateFile, err)
	}
	s.AdminToken = cmp.Or(config.AdminToken, s.AdminToken)
	// Every object store or queue node that ever ran may hold data that the cluster needs.
	s.ObjectStores, s.Queues = max(s.ObjectStores, config.ObjectStores), max(s.Queues, config.Queues)
	return s, nil
}

func (s *state) save() error {
	return errors.Join(
		writeJSON(filepath.Join(s.directory, stateFile), s),
		renameio.WriteFile(filepath.Join(s.directory, adminTokenFile), []byte(s.AdminToken+"\n"), 0o600))
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

// getAddress returns the loopback address of a named listener, which is the same in every run if it is free.
// A fixed listener must have its saved port, because other nodes have stored it.
func (s *state) getAddress(listener string, isFixed bool) (string, error) {
	deadline := time.Now().Add(portWaitTimeout)
	if s.exitDeadline.IsZero() {
		s.exitDeadline = time.Now().Add(exitWaitTimeout)
	}
	for port := s.Ports[listener]; ; {
		port = cmp.Or(port, freeport.Pick())
		address := fmt.Sprint("127.0.0.1:", port)
		reservation, err := freeport.Reserve(address)
		switch {
		case err == nil:
			s.Ports[listener], s.reservations = port, append(s.reservations, reservation)
			return address, nil
		case time.Now().After(deadline):
			return "", fmt.Errorf("open listener %s: %w", listener, err)
		case port == s.Ports[listener] && (isFixed || time.Now().Before(s.exitDeadline)):
			time.Sleep(readyPollInterval) // The nodes of a killed supervisor may still be exiting.
		default:
			port = 0
		}
	}
}

func (s *state) releasePorts() {
	for _, reservation := range s.reservations {
		_ = reservation.Close()
	}
}
