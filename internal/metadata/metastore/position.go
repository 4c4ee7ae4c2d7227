package metastore

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Position identifies a prefix of a partition. It converts to and from the queue's Position. A partition starts at zero.
type Position struct {
	// Offset is the number of records in the prefix.
	Offset uint64
	// Checksum is chained over every record in the prefix.
	Checksum uint64
}

// encodePosition is canonical, because commits compare stored values.
func encodePosition(position Position) string {
	return encodeBytes(fmt.Appendf(nil, "[%d,%d]", position.Offset, position.Checksum))
}

func decodePosition(stored *mvccpb.KeyValue) (Position, error) {
	fields, err := decodeValue[[2]uint64](stored)
	return Position{Offset: fields[0], Checksum: fields[1]}, err
}

// GetPositions returns the committed positions of up to [MaxTransactionOperations] partitions at one linearizable
// revision. A partition that does not exist is omitted.
func (c PartitionStore) GetPositions(ctx context.Context, ids ...uint32) (map[uint32]Position, error) {
	reads := make([]clientv3.Op, len(ids))
	for index, id := range ids {
		reads[index] = clientv3.OpGet(formatPartitionKey(positionPrefix, id))
	}
	response, err := c.runTransaction(ctx, nil, reads, nil)
	if err != nil {
		return nil, err
	}
	positions := make(map[uint32]Position, len(ids))
	for index, id := range ids {
		if stored := getFirstResult(response, index); stored != nil {
			if positions[id], err = decodePosition(stored); err != nil {
				return nil, err
			}
		}
	}
	return positions, nil
}

// ListPositions returns the committed position of every partition, and the linearizable revision that it read.
func (c PartitionStore) ListPositions(ctx context.Context) (map[uint32]Position, int64, error) {
	response, err := c.readKeys(ctx, positionPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, 0, err
	}
	positions := make(map[uint32]Position, len(response.Kvs))
	for _, stored := range response.Kvs {
		id, err := parsePartitionKey(positionPrefix, stored)
		if err == nil {
			positions[id], err = decodePosition(stored)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return positions, response.Header.Revision, nil
}
