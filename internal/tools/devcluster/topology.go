package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/platform/freeport"
)

const (
	// minProcessors leaves every node a processor for the network beside one that computes.
	minProcessors = 2
	minQueueCount = 3
	zoneNames     = "abcdefghijklmnopqrstuvwxyz"
)

// role describes the nodes of one role.
type role struct {
	name  string
	count int
	// coreShare is the fraction of the machine's cores that the role's nodes may use together.
	// The shares add up to more than 1, because ingest, compaction and queries rarely peak at once.
	coreShare float64
	class     schedulingClass
	// cpus, unless it is zero, replaces coreShare.
	cpus cpuRange
	// isStateful roles stop last, so that the others can finish their work.
	isStateful, usesMetastore, usesObjects bool
}

func listRoles(config Config, saved *state) []role {
	replicaCount := min(max(config.Zones, 2), 3)
	return []role{
		{name: "gateway", class: computeClass, count: config.Gateways, coreShare: 1.4, usesMetastore: true, usesObjects: true},
		{name: "metastore", class: relayClass, count: saved.Metastores, coreShare: 0.1, isStateful: true},
		{name: "object-store", class: relayClass, count: saved.ObjectStores, coreShare: 0.4, isStateful: true},
		{name: "queue", class: relayClass, count: saved.Queues, coreShare: 0.18, isStateful: true, usesMetastore: true},
		{name: "deduplicator", class: relayClass, count: replicaCount, usesMetastore: true},
		{name: "catalog", class: relayClass, count: replicaCount, coreShare: 0.1, usesMetastore: true, usesObjects: true},
		{name: "writer", class: pipelineClass, count: config.Writers, coreShare: 0.3, usesMetastore: true, usesObjects: true},
		{name: "compactor", class: backgroundClass, count: 2, coreShare: 0.3, usesMetastore: true, usesObjects: true},
		{name: "query-worker", class: computeClass, count: config.QueryWorkers, coreShare: 0.9, usesMetastore: true, usesObjects: true},
	}
}

// planner allocates listeners and collects the addresses that nodes need of each other.
type planner struct {
	config                                      Config
	state                                       *state
	err                                         error
	access                                      Access
	metastoreMembers, metastoreURLs, objectURLs []string
}

// planProcesses returns the command line of every node.
func planProcesses(config Config, saved *state) ([]*process, Access, error) {
	p := &planner{config: config, state: saved, access: Access{AdminToken: saved.AdminToken}}
	var processes []*process
	roles := listRoles(config, saved)
	p.err = assignCPURanges(roles, config.CPUs)
	for _, r := range roles {
		for index := range r.count {
			processes = append(processes, p.planProcess(r, index))
		}
	}
	for _, planned := range processes {
		if planned.role.usesMetastore {
			planned.addArguments("--metastore", strings.Join(p.metastoreURLs, ","))
		}
		if planned.role.usesObjects {
			planned.addArguments("--object-endpoints", strings.Join(p.objectURLs, ","))
		}
		if planned.Role == "metastore" {
			planned.addArguments("--members", strings.Join(p.metastoreMembers, ","))
		}
	}
	return processes, p.access, p.err
}

func (p *planner) getAddress(listener string, isFixed bool) string {
	address, err := p.state.getAddress(listener, isFixed)
	p.err = errors.Join(p.err, err)
	return address
}

func (p *planner) planProcess(r role, index int) *process {
	name := fmt.Sprintf("%s-%d", r.name, index)
	address := p.getAddress(name, r.name == "metastore")
	processorCount := max(minProcessors, int(math.Ceil(float64(runtime.GOMAXPROCS(0))*r.coreShare/float64(r.count))))
	cpus := r.cpus.getPart(index, r.count)
	if cpus.count > 0 {
		processorCount = max(minProcessors, cpus.count)
	}
	planned := &process{
		Node: Node{
			Name: name, Role: r.name, Zone: string(zoneNames[index%p.config.Zones]),
			URL: "http://" + address, InternalURL: "http://" + address, DataDir: filepath.Join(p.config.DataDir, name),
		},
		role: r,
		cpus: cpus,
		// Secrets are not arguments, which every user of the machine can read.
		environment: []string{"ZORVANE_SECRET=" + p.state.Secret, fmt.Sprint("GOMAXPROCS=", processorCount)},
	}
	planned.environment = append(planned.environment, listMemoryVariables(r, readMachineMemory())...)
	planned.addArguments(r.name, "--name", name, "--zone", planned.Zone, "--listen", address, "--data-dir", planned.DataDir)
	switch r.name {
	case "gateway":
		var listen, postgresListen string
		if index == 0 {
			listen, planned.URL = p.resolvePublicAddress()
			if postgresListen = p.config.PostgresListen; postgresListen != "" {
				p.waitUntilFree("--postgres-listen", postgresListen)
			}
		} else {
			listen = p.getAddress(name+"/api", false)
			planned.URL = "http://" + listen
		}
		planned.addArguments("--api-listen", listen, "--postgres-listen="+postgresListen)
		if os.Getenv("ZORVANE_DRAIN_DELAY") == "" {
			planned.addArguments("--drain-delay", "0s") // No load balancer has to detect the stop.
		}
		if os.Getenv("ZORVANE_ALERT_ALLOWED_NETWORKS") == "" {
			planned.environment = append(planned.environment, "ZORVANE_ALERT_ALLOWED_NETWORKS=127.0.0.0/8,::1/128") // Release 0.2.0 would refuse the flag.
		}
		if os.Getenv("ZORVANE_DECODE_SLOTS") == "" {
			// A thread that waits for the kernel keeps its processor, so on a shared machine the other goroutines need spare ones.
			planned.addArguments("--decode-slots", fmt.Sprint(cmp.Or(cpus.count, processorCount*2/3)))
		}
		planned.environment = append(planned.environment, "ZORVANE_ADMIN_TOKEN="+p.state.AdminToken)
		p.access.GatewayURLs = append(p.access.GatewayURLs, planned.URL)
	case "metastore":
		clientAddress := p.getAddress(name+"/client", true)
		planned.addArguments("--client-listen", clientAddress, "--peer-listen", p.getAddress(name+"/peer", true))
		p.metastoreMembers = append(p.metastoreMembers, name+"="+planned.URL)
		p.metastoreURLs = append(p.metastoreURLs, "https://"+clientAddress)
	case "object-store":
		s3Address := p.getAddress(name+"/s3", false)
		planned.URL = "http://" + s3Address
		planned.addArguments("--s3-listen", s3Address, "--faults", p.config.ObjectFaults)
		p.objectURLs = append(p.objectURLs, name+"="+planned.URL)
	}
	return planned
}

// resolvePublicAddress checks --listen, and replaces port 0 with a free port.
func (p *planner) resolvePublicAddress() (listen, url string) {
	if p.config.Listen == "127.0.0.1:0" {
		listen = p.getAddress("gateway-0/api", false)
		return listen, "http://" + listen
	}
	address := p.waitUntilFree("--listen", p.config.Listen)
	if address == nil {
		return "", ""
	}
	listen = address.String()
	if address.IP.IsUnspecified() {
		address.IP = net.IPv4(127, 0, 0, 1)
	}
	return listen, "http://" + address.String()
}

// waitUntilFree returns the address that a listener on listen would have. After portWaitTimeout it records an error and returns nil.
func (p *planner) waitUntilFree(flagName, listen string) *net.TCPAddr {
	for deadline := time.Now().Add(portWaitTimeout); ; time.Sleep(readyPollInterval) {
		address, err := freeport.Probe(listen)
		if err == nil {
			return address
		}
		if time.Now().After(deadline) {
			p.err = errors.Join(p.err, fmt.Errorf("open %s: %w", flagName, err))
			return nil
		}
	}
}
