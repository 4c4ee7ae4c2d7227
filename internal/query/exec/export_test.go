package exec

// WithSpillLimits returns options with the given fields of spillLimits.
func WithSpillLimits(options Options, maxLiveGroups, minDirectGroups, minCompactionBytes int) Options {
	options.spillLimits = spillLimits{maxLiveGroups: maxLiveGroups, minDirectGroups: minDirectGroups, minCompactionBytes: minCompactionBytes}
	return options
}
