package devcluster

import (
	"encoding/json"
	"os"
	"path/filepath"
)

const manifestFile = "cluster.json"

// Node describes one process in cluster.json.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Zone string `json:"zone"`
	PID  int    `json:"pid"`
	// URL is the public API of a gateway, the S3 API of an object store, and InternalURL otherwise.
	URL         string `json:"url"`
	InternalURL string `json:"internal_url"`
	DataDir     string `json:"data_dir"`
}

type manifest struct {
	Nodes []Node `json:"nodes"`
}

// ReadNodes returns the nodes of the cluster that runs, or last ran, in directory.
func ReadNodes(directory string) ([]Node, error) {
	var contents manifest
	err := readJSON(filepath.Join(directory, manifestFile), &contents)
	return contents.Nodes, err
}

// ReadSecrets returns the cluster secret and the admin token of the cluster in directory.
func ReadSecrets(directory string) (secret, adminToken string, err error) {
	var saved state
	err = readJSON(filepath.Join(directory, stateFile), &saved)
	return saved.Secret, saved.AdminToken, err
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}
