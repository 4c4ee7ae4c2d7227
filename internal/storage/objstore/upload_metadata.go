package objstore

import "context"

// RepairMetadataKey is the key of S3 user metadata that marks an upload as a copy of an existing object.
const RepairMetadataKey = "zorvane-repair"

// ReclaimMetadataKey is the key of S3 user metadata that marks an upload as one that replaces larger objects.
const ReclaimMetadataKey = "zorvane-reclaim"

type uploadMetadataKey struct{}

// MarkAsReclaim returns a context whose uploads may use an object-store node's reserve for compaction.
func MarkAsReclaim(ctx context.Context) context.Context {
	return context.WithValue(ctx, uploadMetadataKey{}, map[string]string{ReclaimMetadataKey: "true"})
}

func markAsRepair(ctx context.Context) context.Context {
	return context.WithValue(ctx, uploadMetadataKey{}, map[string]string{RepairMetadataKey: "true"})
}

func getUploadMetadata(ctx context.Context) map[string]string {
	metadata, _ := ctx.Value(uploadMetadataKey{}).(map[string]string)
	return metadata
}
