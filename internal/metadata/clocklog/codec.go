package clocklog

import (
	"encoding/binary"
	"fmt"
	"time"
)

// A format version is also the number of times in a tick: version 1 has only the wall time.
const (
	wallTimeVersion = 1
	formatVersion   = 2
)

func (l Log) encode(version int) []byte {
	encoded := []byte{byte(version)}
	var previous [1 + formatVersion]int64
	for _, tick := range l {
		fields := [...]int64{tick.Snapshot, tick.WallTime.UnixMilli(), tick.ClusterTime.UnixMilli()}
		if version == wallTimeVersion { // Its times never decrease.
			fields[1] = max(fields[1], previous[1])
		}
		for index := range 1 + version {
			encoded = binary.AppendVarint(encoded, fields[index]-previous[index])
		}
		previous = fields
	}
	return encoded
}

// decodeLog is the inverse of encode. An empty value is an empty log.
func decodeLog(value []byte, version int) (Log, error) {
	if len(value) == 0 {
		return nil, nil
	}
	if int(value[0]) != version {
		return nil, fmt.Errorf("clock log has format version %d: expected %d", value[0], version)
	}
	var log Log
	var sums [1 + formatVersion]int64
	for rest := value[1:]; len(rest) > 0; {
		for index := range 1 + version {
			delta, size := binary.Varint(rest)
			if size <= 0 {
				return nil, fmt.Errorf("clock log is truncated in tick %d", len(log))
			}
			sums[index] += delta
			rest = rest[size:]
		}
		log = append(log, Tick{Snapshot: sums[0], Instant: Instant{WallTime: time.UnixMilli(sums[1]), ClusterTime: time.UnixMilli(sums[2])}})
	}
	return log, nil
}
