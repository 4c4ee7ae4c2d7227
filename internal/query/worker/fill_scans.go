package worker

// GetCPUSlotCount returns Config.CPUSlots.
func (w *Worker) GetCPUSlotCount() int { return w.config.CPUSlots }
