package server

import (
	"errors"
	"fmt"
	"net"
	"time"
)

const (
	// heartbeatsPerElection is the lowest ratio that etcd accepts. Heartbeats are most of an idle member's CPU.
	heartbeatsPerElection = 5
	bootstrapOrigin       = "bootstrap"
)

// Config holds the flags of a metastore member.
type Config struct {
	Members         map[string]string `env:"ZORVANE_MEMBERS" required:"" mapsep:"," placeholder:"NAME=URL,..." help:"Name and internal URL (that of --listen) of every member, this one included."`
	ClientListen    string            `env:"ZORVANE_CLIENT_LISTEN" default:"127.0.0.1:2379" help:"Address for metastore clients."`
	PeerListen      string            `env:"ZORVANE_PEER_LISTEN" default:"127.0.0.1:2380" help:"Address for Raft traffic."`
	ClientAdvertise string            `env:"ZORVANE_CLIENT_ADVERTISE" placeholder:"HOST:PORT" help:"Address at which clients reach this member (default: --client-listen, with the host of --advertise for a wildcard)."`
	PeerAdvertise   string            `env:"ZORVANE_PEER_ADVERTISE" placeholder:"HOST:PORT" help:"Address at which other members reach this one (default: --peer-listen, with the host of --advertise for a wildcard)."`

	Bootstrap bool   `env:"ZORVANE_BOOTSTRAP" xor:"origin" help:"Create an empty cluster if every member is empty and has this flag. Remove it after the first start."`
	Restore   string `env:"ZORVANE_RESTORE" xor:"origin" placeholder:"FILE" help:"Create the cluster from a backup file if every member is empty and has the same file. Remove it after the first start."`
	Join      bool   `env:"ZORVANE_JOIN" xor:"origin" help:"Add this member to the running cluster if it is not part of it."`

	MaxSizeBytes     int64         `env:"ZORVANE_MAX_SIZE_BYTES" default:"4294967296" help:"Database size, without dashboards, above which new data is refused. The disk needs four times as much."`
	HistoryRetention time.Duration `env:"ZORVANE_HISTORY_RETENTION" default:"2m" help:"How far a watcher may fall behind before it must scan again."`
	ElectionTimeout  time.Duration `env:"ZORVANE_ELECTION_TIMEOUT" default:"1s" help:"Raft election timeout. Heartbeats are five times as frequent."`
}

// validate returns an error if the configuration is unusable for the member with the given name.
func (c Config) validate(name string) error {
	switch _, isMember := c.Members[name]; {
	case !isMember:
		return fmt.Errorf("--members does not contain this member's name %q", name)
	case c.MaxSizeBytes < 1<<20:
		return fmt.Errorf("--max-size-bytes is %d: expected at least %d", c.MaxSizeBytes, 1<<20)
	case c.HistoryRetention < 100*time.Millisecond || c.ElectionTimeout < 100*time.Millisecond:
		return errors.New("--history-retention and --election-timeout must be at least 100ms")
	}
	return nil
}

// buildAdvertisedURL returns the URL of advertise or, if that is empty, of listen, with host in place of a wildcard.
func buildAdvertisedURL(advertise, listen, host string) (string, error) {
	listenHost, port, err := net.SplitHostPort(listen)
	if err != nil || port == "0" {
		return "", fmt.Errorf("invalid listen address %q: expected HOST:PORT with a fixed port", listen)
	}
	if advertise != "" {
		return "https://" + advertise, nil
	}
	if listenHost != "" && !net.ParseIP(listenHost).IsUnspecified() {
		host = listenHost
	}
	return "https://" + net.JoinHostPort(host, port), nil
}
