package cluster

import (
	"encoding/json"
	"fmt"
	"os"
)

// ManifestName is the file in a cluster's folder that describes it while it serves.
const ManifestName = "cluster.json"

// A Manifest tells other programs how to use a running cluster, and how to restart its members.
type Manifest struct {
	AccessKey string    `json:"access_key"`
	SecretKey string    `json:"secret_key"`
	Ceiling   int       `json:"ceiling"`
	Processes []Process `json:"processes"`
}

// A Process is a member as the manifest lists it.
type Process struct {
	Name    string   `json:"name"`
	Role    Role     `json:"role"`
	Pid     int      `json:"pid"`
	Address string   `json:"address"`
	Metrics string   `json:"metrics"`
	Dir     string   `json:"dir"`
	Argv    []string `json:"argv"`
}

// ReadManifest reads a cluster.json.
func ReadManifest(path string) (Manifest, error) {
	var m Manifest
	err := readJSON(path, &m)
	return m, err
}

// Endpoints returns the routers' addresses, as HOST:PORT.
func (m Manifest) Endpoints() (addresses []string) {
	for _, p := range m.Processes {
		if p.Role == Router {
			addresses = append(addresses, p.Address)
		}
	}
	return addresses
}

func readJSON(path string, into any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeJSON replaces the file in one step. Only its owner may read it, as it holds the secret key.
func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
