package devcluster

import (
	"fmt"
	"slices"
)

// cpuRange is count CPUs from first. The zero value means any CPU.
type cpuRange struct{ first, count int }

// assignCPURanges parses the values of --cpus, and stores them in roles.
func assignCPURanges(roles []role, texts map[string]string) error {
	for name, text := range texts {
		var first, last int
		index := slices.IndexFunc(roles, func(r role) bool { return r.name == name })
		if _, err := fmt.Sscanf(text+"\n", "%d-%d\n", &first, &last); err != nil || index < 0 || first < 0 || last < first {
			return fmt.Errorf("--cpus is %s=%s: expected a role and a range of CPUs, such as gateway=0-3", name, text)
		}
		roles[index].cpus = cpuRange{first, last - first + 1}
	}
	return nil
}

// getPart returns the CPUs of one of nodeCount nodes. They share all of them if there are fewer than nodes.
func (c cpuRange) getPart(nodeIndex, nodeCount int) cpuRange {
	if c.count < nodeCount {
		return c
	}
	start := c.count * nodeIndex / nodeCount
	return cpuRange{c.first + start, c.count*(nodeIndex+1)/nodeCount - start}
}
