package catalogclient

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/tuning"
	"github.com/zorvane/zorvane/internal/platform/varint"
)

// A listing is a stream of frames, so that the catalog encodes while the client decodes and neither holds the whole
// encoding: a month of the largest tenant is 300,000 files. A frame is a 32-bit length and a payload. The first payload
// is a ListHeader in CBOR, and the others are counted runs of file records. Each run is independent of the others, so
// the catalog encodes a closed chunk only once.
const (
	ListPath         = "/catalog/files"
	frameHeaderSize  = 4
	maxFrameDecoders = 8
	maxFrameSize     = 16 << 20
	// maxFileCount rejects a damaged header before it is used for an allocation.
	maxFileCount = 1 << 26
)

// ListHeader is the payload of the first frame of a listing.
type ListHeader struct {
	// Listing has no Files.
	Listing   Listing
	FileCount int
	Error     *apierror.Error
}

// frameBuffer holds the reusable memory of an encoder.
type frameBuffer struct {
	frame []byte
	files []File
}

var frameBuffers = sync.Pool{New: func() any { return new(frameBuffer) }}

// ListEncoder writes the frames of one listing.
type ListEncoder struct {
	*frameBuffer
	Output io.Writer
	// locationLists numbers the lists of locations that were sent. The index interns them, so an address identifies one.
	locationLists map[*string]uint64
	previous      File
	// prefetchSum keeps the compiler from removing the loads of EncodeFiles.
	prefetchSum byte
}

// NewListEncoder returns an encoder whose headers go to output. The caller must call Release.
func NewListEncoder(output io.Writer) *ListEncoder {
	buffer := frameBuffers.Get().(*frameBuffer)
	return &ListEncoder{frameBuffer: buffer, Output: output, locationLists: map[*string]uint64{}}
}

// Release returns the buffers of e to their pool.
func (e *ListEncoder) Release() { frameBuffers.Put(e.frameBuffer) }

// WriteHeader writes the first frame of a listing.
func (e *ListEncoder) WriteHeader(header ListHeader) error {
	payload, err := cbor.Marshal(header)
	if err != nil {
		return err
	}
	e.startFrame()
	e.frame = append(e.frame, payload...)
	_, err = e.Output.Write(e.finishFrame())
	return err
}

func (e *ListEncoder) startFrame() {
	e.frame, e.previous = append(e.frame[:0], make([]byte, frameHeaderSize)...), File{}
	clear(e.locationLists)
}

func (e *ListEncoder) finishFrame() []byte {
	binary.LittleEndian.PutUint32(e.frame, uint32(len(e.frame)-frameHeaderSize))
	return e.frame
}

// ReserveFiles returns the count files of the next frame, for the caller to set.
func (e *ListEncoder) ReserveFiles(count int) []File {
	e.files = slices.Grow(e.files[:0], count)[:count]
	return e.files
}

// EncodeFiles returns the frame of the reserved files, which is valid until the next call.
func (e *ListEncoder) EncodeFiles() []byte {
	e.startFrame()
	e.frame = binary.AppendUvarint(e.frame, uint64(len(e.files)))
	for index := range e.files {
		object := e.files[index].Object
		e.prefetchSum += object[0] + object[len(object)-1]
	}
	for index := range e.files {
		e.appendFile(&e.files[index])
	}
	return e.finishFrame()
}

func (e *ListEncoder) appendFile(file *File) {
	b := e.frame
	for _, field := range [...]int64{
		file.Offset, file.Size, file.FooterSize, file.RowCount, file.MinTime - e.previous.MinTime, file.MaxTime - file.MinTime,
		file.Revision - e.previous.Revision, file.Revision - file.NewestRevision, file.NewestRevision - file.OldestRevision, int64(file.Checksum),
	} {
		b = binary.AppendVarint(b, field)
	}
	b = AppendString(b, file.Object)
	var address *string
	if len(file.Locations) > 0 {
		address = &file.Locations[0]
	}
	if number, isSent := e.locationLists[address]; isSent {
		b = binary.AppendUvarint(b, number)
	} else {
		// The next unused number is followed by its definition.
		number = uint64(len(e.locationLists))
		e.locationLists[address] = number
		b = binary.AppendUvarint(binary.AppendUvarint(b, number), uint64(len(file.Locations)))
		for _, location := range file.Locations {
			b = AppendString(b, location)
		}
	}
	e.frame, e.previous = b, *file
}

// AppendString appends the length of text as a uvarint, and then text.
func AppendString(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// ReadListing returns the next listing in input, or the catalog's error.
func ReadListing(input io.Reader) (*Listing, error) {
	var header ListHeader
	payload, err := readFrame(input)
	if err == nil {
		err = cbor.Unmarshal(payload, &header)
	}
	if header.Error != nil {
		return nil, header.Error
	}
	if header.FileCount < 0 || header.FileCount > maxFileCount {
		return nil, fmt.Errorf("listing has %d files: the limit is %d", header.FileCount, maxFileCount)
	}
	if err == nil && header.FileCount > 0 {
		header.Listing.Files = make([]File, header.FileCount)
		tuning.UseHugePages(header.Listing.Files)
		err = readFiles(input, header.Listing.Files)
	}
	if err != nil {
		return nil, fmt.Errorf("read listing: %w", err)
	}
	if len(header.Listing.Deletions) > 0 {
		header.Listing.AttachDeletions()
	}
	return &header.Listing, nil
}

// AppendFrameFiles appends the files of frame, a result of [ListEncoder.EncodeFiles]. They share its memory.
func AppendFrameFiles(files []File, frame []byte) ([]File, error) {
	d := &listDecoder{Cursor: varint.Cursor{Rest: frame[frameHeaderSize:]}}
	start, count := len(files), d.ReadCount(len(frame))
	files = slices.Grow(files, count)[:start+count]
	return files, d.readRecords(files[start:])
}

// readFiles decodes each frame but the last in another goroutine, since decoding takes several times as long as reading.
func readFiles(input io.Reader, files []File) (err error) {
	var decoders errgroup.Group
	decoders.SetLimit(maxFrameDecoders)
	for len(files) > 0 && err == nil {
		d := &listDecoder{}
		if d.Rest, err = readFrame(input); err != nil {
			break
		}
		decoded := files[:d.ReadCount(len(files))]
		if files = files[len(decoded):]; len(files) == 0 || len(decoded) == 0 {
			err = d.readRecords(decoded)
		} else {
			decoders.Go(func() error { return d.readRecords(decoded) })
		}
	}
	return errors.Join(err, decoders.Wait())
}

// readFrame returns a new slice, since the names in a frame share its memory.
func readFrame(input io.Reader) ([]byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxFrameSize {
		return nil, fmt.Errorf("frame has %d bytes: the limit is %d", size, maxFrameSize)
	}
	payload := make([]byte, size)
	_, err := io.ReadFull(input, payload)
	return payload, err
}

// listDecoder reads one frame of file records.
type listDecoder struct {
	varint.Cursor
	locationLists [][]string
}

func (d *listDecoder) readRecords(files []File) error {
	previous := &File{}
	for index := range files {
		d.readFile(&files[index], previous)
		previous = &files[index]
	}
	if d.Failed {
		return errors.New("file record is malformed")
	}
	return nil
}

func (d *listDecoder) readFile(file, previous *File) {
	file.Offset, file.Size, file.FooterSize, file.RowCount = d.ReadInt64(), d.ReadInt64(), d.ReadInt64(), d.ReadInt64()
	file.MinTime = previous.MinTime + d.ReadInt64()
	file.MaxTime = file.MinTime + d.ReadInt64()
	file.Revision = previous.Revision + d.ReadInt64()
	file.NewestRevision = file.Revision - d.ReadInt64()
	file.OldestRevision = file.NewestRevision - d.ReadInt64()
	file.Checksum = uint32(d.ReadInt64())
	file.Object = d.readString()
	number := d.ReadCount(len(d.locationLists))
	if number == len(d.locationLists) {
		var locations []string
		for range d.ReadCount(len(d.Rest)) {
			locations = append(locations, d.readString())
		}
		d.locationLists = append(d.locationLists, locations)
	}
	file.Locations = d.locationLists[number]
}

func (d *listDecoder) readString() string {
	text := d.ReadBytes()
	return unsafe.String(unsafe.SliceData(text), len(text)) //nolint:gosec // A frame is never modified after it is read.
}
