package metaapi

// Limits that the members set.
const (
	// MaxTransactionOperations is etcd's --max-txn-ops. A commit needs two comparisons per partition.
	MaxTransactionOperations = 4096
	// MaxRequestBytes is etcd's --max-request-bytes.
	MaxRequestBytes = 8 << 20
)

// StorageIDRecordName names the record of the cluster's random ID. The first controller writes it, and a restore keeps it.
const StorageIDRecordName = "storage-id"

// OwnerPrefix + the cluster's storage ID names an object that marks the bucket as this cluster's.
const OwnerPrefix = "owners/"
