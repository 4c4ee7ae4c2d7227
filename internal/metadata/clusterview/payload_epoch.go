package clusterview

// PayloadEpochs fences the collection of the objects of the bulk path. The zero value stands for the first epoch, 1.
type PayloadEpochs struct {
	Current  uint64 `json:"current"`
	Previous uint64 `json:"previous"`
}

// GetCurrent returns the epoch of new objects.
func (e PayloadEpochs) GetCurrent() uint64 { return max(e.Current, 1) }

// GetFloor returns the lowest epoch that partitions should accept.
func (e PayloadEpochs) GetFloor() uint64 { return max(e.Previous, 1) }
