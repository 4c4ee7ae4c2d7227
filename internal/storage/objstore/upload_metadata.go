package objstore

import "context"

// RepairMetadataKey is the key of S3 user metadata that marks an upload as a copy of an existing object.
const RepairMetadataKey = "zorvane-repair"

type uploadMetadataKey struct{}

func markAsRepair(ctx context.Context) context.Context {
	return context.WithValue(ctx, uploadMetadataKey{}, map[string]string{RepairMetadataKey: "true"})
}

func getUploadMetadata(ctx context.Context) map[string]string {
	metadata, _ := ctx.Value(uploadMetadataKey{}).(map[string]string)
	return metadata
}
