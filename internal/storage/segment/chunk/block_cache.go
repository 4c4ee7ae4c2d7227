package chunk

// minCachedBlockSize is the uncompressed size below which a cache entry would be mostly overhead.
const minCachedBlockSize = 512

// BlockCache keeps decompressed blocks of one file, by their offsets in it. Nothing modifies a block after PutBlock.
type BlockCache interface {
	// GetBlock returns nil if the block is not cached, and then whether the caller should pass its size bytes to PutBlock.
	GetBlock(offset int64, size int) (data []byte, isAdmitted bool)
	PutBlock(offset int64, data []byte)
}

// SetCache makes the decoder use cache, which may be nil, for a chunk that starts at chunkOffset of the cache's file.
func (d *Decoder) SetCache(cache BlockCache, chunkOffset int64) {
	d.cache, d.chunkOffset = cache, chunkOffset
}

// readBlock returns the uncompressed bytes of a block, valid until the next call.
func (d *Decoder) readBlock(entry *block) ([]byte, error) {
	return d.readBlockInto(&d.decompressed, entry)
}

// readBlockInto returns the uncompressed bytes of a block. It replaces the content of buffer if they exist nowhere else.
func (d *Decoder) readBlockInto(buffer *[]byte, entry *block) ([]byte, error) {
	data, err := d.findSharedBlock(entry)
	if data == nil && err == nil {
		*buffer, err = d.decompressBlock((*buffer)[:0], entry)
		data = *buffer
	}
	return data, err
}

func (d *Decoder) appendBlock(destination []byte, entry *block) ([]byte, error) {
	if data, err := d.findSharedBlock(entry); data != nil || err != nil {
		return append(destination, data...), err
	}
	return d.decompressBlock(destination, entry)
}

// findSharedBlock returns the uncompressed bytes of a block within the chunk or the cache, or nil if they belong in neither.
func (d *Decoder) findSharedBlock(entry *block) ([]byte, error) {
	if !entry.isCompressed {
		return d.data[entry.offset : entry.offset+entry.size], nil
	}
	if d.BeforeDecompress != nil {
		d.BeforeDecompress(entry.uncompressedSize)
	}
	if d.cache == nil || entry.uncompressedSize < minCachedBlockSize {
		return nil, nil
	}
	offset := d.chunkOffset + int64(entry.offset)
	if data, isAdmitted := d.cache.GetBlock(offset, entry.uncompressedSize); !isAdmitted {
		return data, nil
	}
	data, err := d.decompressBlock(make([]byte, 0, entry.uncompressedSize+decompressionPadding), entry)
	if err == nil {
		d.cache.PutBlock(offset, data)
	}
	return data, err
}
