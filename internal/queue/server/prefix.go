package server

import (
	"fmt"

	"github.com/zorvane/zorvane/internal/queue"
)

// readPrefix serves [queue.ReadPrefix].
func (e *engine) readPrefix(request *queue.PrefixRequest) (*queue.PrefixRecords, error) {
	e.mutex.Lock()
	records, nextOffset, code := e.replicas.PlanPrefixRead(request)
	e.mutex.Unlock()
	err := code.ToError()
	if err != nil {
		return nil, fmt.Errorf("read partition %d up to offset %d: %w", request.Partition, request.End.Offset, err)
	}
	result := &queue.PrefixRecords{Payloads: make([][]byte, len(records)), NextOffset: nextOffset}
	for index, entries := range records {
		for _, entry := range entries {
			if result.Payloads[index], err = e.readPayload(result.Payloads[index], entry); err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}
