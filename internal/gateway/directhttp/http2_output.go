package directhttp

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A handler adds content while the unsent output is under maxContentOutputBytes. Above maxOutputBytes no frame is read, since
	// most frames cause one.
	maxContentOutputBytes, maxOutputBytes = 64 << 10, 256 << 10
)

var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// outputBuffer collects frames. It holds memory only while it is not empty.
type outputBuffer struct {
	data   []byte
	pooled *[]byte
}

func (b *outputBuffer) Write(frame []byte) (int, error) {
	if b.pooled == nil {
		b.pooled = outputBuffers.Get().(*[]byte)
		b.data = (*b.pooled)[:0]
	}
	b.data = append(b.data, frame...)
	return len(frame), nil
}

func (b *outputBuffer) release() {
	*b.pooled = b.data
	outputBuffers.Put(b.pooled)
}

// unlockAndSend releases h.mutex, after any change to the connection.
func (h *http2Connection) unlockAndSend() {
	h.startSending()
	h.updateIdleState()
	h.mutex.Unlock()
}

func (h *http2Connection) startSending() {
	if len(h.output.data) > 0 && !h.isSending && !h.isClosed {
		h.isSending = true
		go h.sendOutput()
	}
}

// sendOutput runs until the output is empty. A failed write closes the socket, which ends the reader.
func (h *http2Connection) sendOutput() {
	runtime.Gosched() // The handlers that are runnable add their replies to this write.
	h.mutex.Lock()
	defer h.unlockAndSend()
	for len(h.output.data) > 0 && !h.isClosed {
		output := h.output
		h.output = outputBuffer{}
		h.isWritable.Broadcast()
		h.mutex.Unlock()
		_ = h.socket.SetWriteDeadline(time.Now().Add(h.server.httpServer.ReadTimeout))
		_, err := h.stream.Write(output.data)
		output.release()
		if h.mutex.Lock(); err != nil {
			h.isClosed = true
			_ = h.socket.Close()
		}
	}
	h.isSending = false
	h.isWritable.Broadcast()
}

// waitUntil is condition.Wait, or reports that deadline has passed. A zero deadline never does.
func waitUntil(condition *sync.Cond, deadline time.Time) (isLate bool) {
	if !deadline.IsZero() {
		timeout := time.Until(deadline)
		if timeout <= 0 {
			return true
		}
		defer time.AfterFunc(timeout, func() {
			condition.L.Lock()
			defer condition.L.Unlock()
			condition.Broadcast()
		}).Stop()
	}
	condition.Wait()
	return false
}
