package server

import (
	"context"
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

// readLogEnd serves [queue.ReadLogEnd].
func (e *engine) readLogEnd(_ context.Context, partition *uint32) (*queue.LogEnd, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	end, code := e.replicas.GetLogEnd(*partition)
	return &end, code.ToError()
}
