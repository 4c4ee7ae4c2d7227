package exec

import "github.com/zorvane/zorvane/internal/query/exec/aggregate"

// WithSpillLimits returns options with the given fields of SpillLimits. The last is also MaxLoadedBytes.
func WithSpillLimits(options Options, maxLiveGroups, minDirectGroups, minCompactionBytes int) Options {
	options.spillLimits = aggregate.SpillLimits{MaxLiveGroups: maxLiveGroups, MinDirectGroups: minDirectGroups, MinCompactionBytes: minCompactionBytes, MaxLoadedBytes: minCompactionBytes}
	return options
}
