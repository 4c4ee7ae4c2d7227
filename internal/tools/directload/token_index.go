package directload

import (
	"context"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

// filesPerIndex is above the number up to which the controller merges indexes.
const filesPerIndex = 1024

// FileIndex is the token index of one file's contents, in memory.
type FileIndex struct {
	header *tokenindex.Header
	// parts holds the bytes of each part, by name.
	parts map[string][]byte
}

// BuildFileIndex indexes the file data as a compactor does. objectName is unique, and names the parts.
func BuildFileIndex(ctx context.Context, objectName string, data []byte) (*FileIndex, error) {
	footer, err := segment.ParseFooter(data, int64(len(data)))
	if err != nil {
		return nil, err
	}
	var builder tokenindex.Builder
	err = builder.AddFile(tokenindex.FileKey{}, footer, func(index int) ([]byte, error) { return footer.RowGroups[index].Range.Slice(data), nil })
	if err != nil {
		return nil, err
	}
	index := &FileIndex{parts: map[string][]byte{}}
	index.header, err = builder.Finish(ctx, func() string { return objectName + "/" + strconv.Itoa(len(index.parts)) }, func(part *tokenindex.Part, data []byte) error {
		index.parts[part.Name] = data
		return nil
	})
	return index, err
}

// IndexedPack is a pack of one file, with the index of its contents. If Index is nil, the file becomes an unread file of its index:
// no compactor reads it, and no query excludes it.
type IndexedPack struct {
	*packmeta.Pack
	Index *FileIndex
}

// StoreIndexes uploads the token indexes of packs, which are all files of stream, unless they are too few for the controller to index.
// Links share the decoding of their contents, but each has its own postings. REQUIRES: no controller runs.
func StoreIndexes(ctx context.Context, objects *objstore.Store, stream packmeta.Stream, packs []IndexedPack) (headers []*tokenindex.Header, err error) {
	readCount := 0
	for _, pack := range packs {
		readCount += tokenindex.CountProbeReads(pack.Size)
	}
	if readCount < tokenindex.MinProbeReads {
		return nil, nil
	}
	for chunk := range slices.Chunk(packs, filesPerIndex) {
		header, err := storeIndex(ctx, objects, stream, chunk)
		if err != nil {
			return nil, err
		}
		headers = append(headers, header)
	}
	return headers, nil
}

func storeIndex(ctx context.Context, objects *objstore.Store, stream packmeta.Stream, packs []IndexedPack) (*tokenindex.Header, error) {
	first := &packs[0].Segments[0]
	description := tokenindex.Description{Tenant: stream.Tenant, Table: stream.Table, MinTime: first.MinTime, MaxTime: first.MaxTime, CreationTime: time.Now()}
	header, inputParts, inputSize := new(tokenindex.Header), map[string][]byte{}, int64(0)
	for number, pack := range packs {
		file := &pack.Segments[0]
		description.MinTime, description.MaxTime = min(description.MinTime, file.MinTime), max(description.MaxTime, file.MaxTime)
		header.Files = append(header.Files, tokenindex.NewFileKey(pack.Object, file.Offset))
		if pack.Index == nil || len(pack.Index.header.UnreadFiles) > 0 {
			header.UnreadFiles = append(header.UnreadFiles, uint16(number))
			continue
		}
		inputSize += pack.Index.header.GetSize()
		for name, data := range pack.Index.parts {
			inputParts[name] = data
		}
	}
	readInput := func(_ context.Context, object objstore.Object, _ string, offset, size int64) ([]byte, error) {
		return inputParts[object.Name][offset:][:size], nil
	}
	header.Parts = make([]tokenindex.Part, tokenindex.CountParts(inputSize))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for partIndex := range header.Parts {
		group.Go(func() error {
			output, inputs := tokenindex.NewPart(tokenindex.NewPartName(stream.Tenant, stream.Table), partIndex, len(header.Parts)), make([]tokenindex.MergeInput, len(packs))
			for number, pack := range packs {
				if inputs[number].FileCount = 1; pack.Index != nil {
					inputs[number].Parts = pack.Index.header.ListOverlappingParts(&output)
				}
			}
			part, data, err := tokenindex.MergePart(groupCtx, readInput, inputs, output)
			if err == nil && len(data) > 0 {
				part.Locations, err = objects.Put(groupCtx, part.Name, data)
			}
			header.Parts[partIndex] = part
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	data, err := header.Encode()
	if err == nil {
		_, err = objects.Put(ctx, description.NewHeaderName(), data)
	}
	return header, err
}
