package exec

// WithSpillLimits returns options with the given fields of spillLimits. The last is also minParallelBytes.
func WithSpillLimits(options Options, maxLiveGroups, minDirectGroups, minCompactionBytes int) Options {
	options.spillLimits = spillLimits{maxLiveGroups: maxLiveGroups, minDirectGroups: minDirectGroups, minCompactionBytes: minCompactionBytes, minParallelBytes: minCompactionBytes}
	return options
}
