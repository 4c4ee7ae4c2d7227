package objstore

import (
	"context"
	"errors"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// Delete erases every version of the object. If the bucket's policy or an object lock forbids that, it leaves a delete marker.
func (b *s3Backend) Delete(ctx context.Context, name string) error {
	// A marker hides the object from listings, so versions that an interrupted call left behind it would never be found.
	if b.mayHaveVersions() {
		if isErased, err := b.EraseVersions(ctx, name); isErased || err != nil {
			return err
		}
		_, err := b.deleteVersion(ctx, name, nil)
		return err
	}
	isMarker, err := b.deleteVersion(ctx, name, nil)
	if isMarker { // Versioning is suspended, or this process has uploaded nothing since it was enabled.
		b.hasDeleteMarkers.Store(true)
		_, err = b.EraseVersions(ctx, name)
	}
	return err
}

// deleteVersion reports whether it created or deleted a delete marker. A nil versionID stands for the current object.
func (b *s3Backend) deleteVersion(ctx context.Context, name string, versionID *string) (isMarker bool, err error) {
	output, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.bucket, Key: &name, VersionId: versionID})
	if err = classifyError(err); errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil && aws.ToBool(output.DeleteMarker), err
}

// EraseVersions returns false and no error if the endpoint refuses, and records that for the status.
func (b *s3Backend) EraseVersions(ctx context.Context, name string) (isErased bool, err error) {
	err = b.deleteListedVersions(ctx, name)
	if errors.Is(err, errRejected) {
		b.canEraseVersions.Store(false)
		return false, nil
	} else if err == nil {
		b.canEraseVersions.Store(true)
	}
	return err == nil, err
}

func (b *s3Backend) deleteListedVersions(ctx context.Context, name string) error {
	for {
		page, err := b.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: b.bucket, Prefix: &name})
		if err != nil {
			return classifyError(err)
		} else if page.IsTruncated == nil && page.Name == nil {
			return errNotS3
		}
		// Retried and hedged uploads create several versions. The listing also has the objects whose names start with name.
		var versionIDs []*string
		for _, version := range page.Versions {
			if aws.ToString(version.Key) == name {
				versionIDs = append(versionIDs, version.VersionId)
			}
		}
		for _, marker := range page.DeleteMarkers {
			if aws.ToString(marker.Key) == name {
				versionIDs = append(versionIDs, marker.VersionId)
			}
		}
		for _, versionID := range versionIDs {
			if _, err := b.deleteVersion(ctx, name, versionID); err != nil {
				return err
			}
		}
		if len(versionIDs) == 0 || !aws.ToBool(page.IsTruncated) {
			return nil
		}
	}
}

// ListDeleted implements [VersionedBackend]. token is a key and a version ID, separated by a NUL.
func (b *s3Backend) ListDeleted(ctx context.Context, prefix, token string) (names []string, nextToken string, err error) {
	if b.GetRelease() != "" || b.lacksVersioning.Load() { // The object-store role has no versioning.
		return nil, "", nil
	}
	input := &s3.ListObjectVersionsInput{Bucket: b.bucket, Prefix: &prefix}
	if key, versionID, hasToken := strings.Cut(token, "\x00"); hasToken {
		if input.KeyMarker = &key; versionID != "" {
			input.VersionIdMarker = &versionID
		}
	}
	page, err := b.client.ListObjectVersions(ctx, input)
	if err = classifyError(err); isPermanent(err) {
		return nil, "", nil
	} else if err != nil {
		return nil, "", err
	} else if page.IsTruncated == nil && page.Name == nil {
		return nil, "", errNotS3
	}
	for _, marker := range page.DeleteMarkers {
		if aws.ToBool(marker.IsLatest) {
			b.hasDeleteMarkers.Store(true)
			names = append(names, aws.ToString(marker.Key))
		}
	}
	nextToken = aws.ToString(page.NextKeyMarker) + "\x00" + aws.ToString(page.NextVersionIdMarker)
	if !aws.ToBool(page.IsTruncated) || aws.ToString(page.NextKeyMarker) == "" || nextToken == token {
		nextToken = ""
	}
	return names, nextToken, nil
}
