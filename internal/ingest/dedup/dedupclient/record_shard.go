package dedupclient

// FindRecordShard returns the shard to which a record of a claim log belongs, unless it has no claim.
func FindRecordShard(record []byte, shardCount int) (shard int, isFound bool) {
	claims, err := DecodeClaims(nil, record)
	if err != nil || len(claims) == 0 || shardCount == 0 {
		return 0, false
	}
	return getShardIndex(claims[0].RequestID, shardCount), true
}
