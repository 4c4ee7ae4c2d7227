package wire

// RelayRequest is the first frame of a StreamRelay. The relay answers with one byte once it has opened the target's stream,
// and then copies bytes in both directions.
type RelayRequest struct {
	// Target is the name of a queue node.
	Target string
	Stream Stream
}

// AppendFrame appends the encoded request.
func (r *RelayRequest) AppendFrame(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer)
	return EndFrame(AppendBytes(AppendBytes(buffer, []byte(r.Target)), []byte(r.Stream)), start)
}

// DecodeRelayRequest decodes a frame body.
func DecodeRelayRequest(body []byte) (RelayRequest, error) {
	d := NewDecoder(body)
	r := RelayRequest{Target: string(d.ReadBytes()), Stream: Stream(d.ReadBytes())}
	return r, d.Finish()
}
