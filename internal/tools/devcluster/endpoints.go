package devcluster

import (
	"fmt"
	"path/filepath"
)

// Endpoints is what an operator's tool needs to reach the stores of a cluster.
type Endpoints struct {
	Secret             string
	Metastore, Objects []string
}

// LoadEndpoints returns the endpoints of the cluster whose data is in directory.
func LoadEndpoints(directory string) (Endpoints, error) {
	saved := state{Metastores: minMetastoreCount}
	if err := readJSON(filepath.Join(directory, stateFile), &saved); err != nil {
		return Endpoints{}, fmt.Errorf("read the state of the development cluster: %w", err)
	}
	endpoints := Endpoints{Secret: saved.Secret}
	for _, r := range listRoles(Config{}, &saved) {
		for index := range r.count {
			switch name := fmt.Sprintf("%s-%d", r.name, index); r.name {
			case "metastore":
				endpoints.Metastore = append(endpoints.Metastore, fmt.Sprint("https://127.0.0.1:", saved.Ports[name+"/client"]))
			case "object-store":
				endpoints.Objects = append(endpoints.Objects, fmt.Sprint(name, "=http://127.0.0.1:", saved.Ports[name+"/s3"]))
			}
		}
	}
	return endpoints, nil
}
