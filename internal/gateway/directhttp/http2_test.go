package directhttp

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"
)

func newHTTP2Client(t *testing.T) *http.Client {
	transport := &http.Transport{
		Protocols: new(http.Protocols), MaxConnsPerHost: 1, ExpectContinueTimeout: waitTimeout,
		HTTP2: &http.HTTP2Config{StrictMaxConcurrentRequests: true, MaxReceiveBufferPerStream: 10_000},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: waitTimeout}
}

// serveScript replies as the query parameters say.
func serveScript(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	content, err := io.ReadAll(r.Body)
	w.Header().Set("Request", fmt.Sprintf("%s %s %s %d %q %q %v", r.Method, r.RequestURI, r.Proto, r.ContentLength, r.Header["X-Value"], r.Header["Cookie"], err))
	w.Header()["X-Value"] = r.Header["X-Value"]
	if query.Get("trailer") == "declared" {
		w.Header().Set("Trailer", "Outcome")
	}
	status, _ := strconv.Atoi(query.Get("status"))
	w.WriteHeader(status)
	_, _ = w.Write(content)
	if query.Get("flush") == "true" {
		w.(http.Flusher).Flush()
	}
	switch query.Get("trailer") {
	case "declared":
		w.Header().Set("Outcome", "1")
	case "prefixed":
		w.Header().Set(http.TrailerPrefix+"Outcome", "2")
	}
}

func TestHTTP2RepliesEqualThoseOfNetHTTP(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	reference := newHTTPServer(serveScript)
	reference.Protocols = new(http.Protocols)
	reference.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = reference.Serve(listener) }()
	defer reference.Close()
	addresses, client := []string{listener.Addr().String(), startServer(t, newHTTPServer(serveScript)).address}, newHTTP2Client(t)
	rapid.Check(t, func(t *rapid.T) {
		method := rapid.SampledFrom([]string{"POST", "POST", "GET", "HEAD"}).Draw(t, "method")
		size := rapid.SampledFrom([]int{0, 1, 3000, maxFrameBytes, 3*maxFrameBytes + 1, streamWindowBytes + 1}).Draw(t, "size")
		status, trailer := rapid.SampledFrom([]int{200, 204, 429}).Draw(t, "status"), rapid.SampledFrom([]string{"", "declared", "prefixed"}).Draw(t, "trailer")
		target := fmt.Sprintf("/a%%2Fb?status=%d&flush=%t&trailer=%s", status, rapid.Bool().Draw(t, "flush"), trailer)
		header := rapid.SampledFrom([]http.Header{
			{}, {"X-Value": {"a", "b"}}, {"X-Value": {strings.Repeat("~", 2*maxFrameBytes)}}, {"Cookie": {"a=1; b=2"}}, {"Expect": {"100-continue"}},
		}).Draw(t, "header")
		hasLength := rapid.Bool().Draw(t, "hasLength")
		content := make([]byte, size)
		for index := range content {
			content[index] = byte('a' + index%23)
		}
		var replies []string
		for _, address := range addresses {
			request, err := http.NewRequest(method, "http://"+address+target, bytes.NewReader(content))
			require.NoError(t, err)
			if request.Header = header; !hasLength {
				request.ContentLength = -1
			}
			reply, err := client.Do(request)
			require.NoError(t, err)
			received, err := io.ReadAll(reply.Body)
			require.NoError(t, err)
			require.NoError(t, reply.Body.Close())
			require.True(t, len(received) == 0 || bytes.Equal(content, received))
			delete(reply.Header, "Date")
			delete(reply.Header, "Content-Length") // The servers buffer different amounts.
			replies = append(replies, fmt.Sprint(reply.StatusCode, reply.Header, reply.Trailer, len(received)))
		}
		require.Equal(t, replies[0], replies[1])
	})
}

// Bodies that are never read, whose streams end in each way, must return their part of the connection's window.
func TestHTTP2StreamsShareAConnection(t *testing.T) {
	t.Parallel()
	server, client := startServer(t, newHTTPServer(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/abort":
			panic(http.ErrAbortHandler)
		case "/close":
			_ = r.Body.Close()
		case "/read":
			count, _ := io.Copy(io.Discard, r.Body)
			fmt.Fprint(w, count)
		}
	})), newHTTP2Client(t)
	content := make([]byte, 200_000)
	var group sync.WaitGroup
	for index := range 2 * maxStreamCount {
		path := []string{"/abort", "/close", "/ignore", "/read"}[index%4]
		sendRequest := func() {
			reply, err := client.Post("http://"+server.address+path, "", bytes.NewReader(content))
			if path == "/abort" {
				assert.ErrorContains(t, err, "INTERNAL_ERROR")
			} else if assert.NoError(t, err) {
				defer reply.Body.Close()
				text, err := io.ReadAll(reply.Body)
				assert.NoError(t, err)
				assert.Equal(t, path == "/read", string(text) == "200000")
			}
		}
		if group.Go(sendRequest); index%100 == 0 {
			group.Wait()
		}
	}
	group.Wait()
	require.Len(t, server.listConnections(), 1)
}

// frameClient sends and reads single frames.
type frameClient struct {
	*http2.Framer
	testClient
}

func connectFrameClient(t *testing.T, address string, settings ...http2.Setting) frameClient {
	socket := connectClient(t, address)
	t.Cleanup(func() { _ = socket.Close() })
	socket.sendText(http2.ClientPreface)
	c := frameClient{Framer: http2.NewFramer(socket, socket.replies), testClient: socket}
	c.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	require.NoError(t, c.WriteSettings(settings...))
	return c
}

// openStream sends the header of a POST with the names and values in fields.
func (c frameClient) openStream(id uint32, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields = append([]string{":method", "POST", ":scheme", "http", ":path", "/"}, fields...)
	for index := 0; index < len(fields); index += 2 {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: fields[index], Value: fields[index+1], Sensitive: true}))
	}
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true}))
}

func waitForFrame[Frame http2.Frame](c frameClient) Frame {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if expected, isExpected := frame.(Frame); isExpected {
			return expected
		}
	}
}

func TestHTTP2BodyThatIsCutShortIsAnError(t *testing.T) {
	t.Parallel()
	results := make(chan error)
	server := startServer(t, newHTTPServer(func(_ http.ResponseWriter, r *http.Request) {
		_, err := io.ReadAll(r.Body)
		<-r.Context().Done()
		results <- err
	}))
	for name, endStream := range map[string]func(frameClient) error{
		"too short":    func(c frameClient) error { return c.WriteData(1, true, nil) },
		"too long":     func(c frameClient) error { return c.WriteData(1, true, []byte("cde")) },
		"reset":        func(c frameClient) error { return c.WriteRSTStream(1, http2.ErrCodeCancel) },
		"disconnected": func(c frameClient) error { return c.CloseWrite() },
	} {
		c := connectFrameClient(t, server.address)
		c.openStream(1, "content-length", "4")
		require.NoError(t, c.WriteData(1, false, []byte("ab")))
		require.NoError(t, endStream(c))
		require.ErrorIs(t, <-results, errStreamClosed, name)
	}
}

func TestHTTP2LimitsAreEnforced(t *testing.T) {
	t.Parallel()
	httpServer := newHTTPServer(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	httpServer.MaxHeaderBytes = 1000
	address := startServer(t, httpServer).address

	c := connectFrameClient(t, address)
	for index := range uint32(maxHandlerCount + 1) {
		c.openStream(2*index + 1)
		require.NoError(t, c.WriteRSTStream(2*index+1, http2.ErrCodeCancel))
	}
	reset := waitForFrame[*http2.RSTStreamFrame](c)
	require.Equal(t, []uint32{2*maxHandlerCount + 1, uint32(http2.ErrCodeRefusedStream)}, []uint32{reset.StreamID, uint32(reset.ErrCode)})

	c = connectFrameClient(t, address)
	c.openStream(1, "a", strings.Repeat("a", 500), "b", strings.Repeat("b", 500))
	require.Equal(t, "431", waitForFrame[*http2.MetaHeadersFrame](c).PseudoValue("status"))
	waitForFrame[*http2.RSTStreamFrame](c)
	c.openStream(3, "transfer-encoding", "chunked")
	require.Equal(t, http2.ErrCodeProtocol, waitForFrame[*http2.RSTStreamFrame](c).ErrCode)
	c.openStream(5)
	for range streamWindowBytes/maxFrameBytes + 1 {
		require.NoError(t, c.WriteData(5, false, make([]byte, maxFrameBytes)))
	}
	require.Equal(t, http2.ErrCodeFlowControl, waitForFrame[*http2.RSTStreamFrame](c).ErrCode)
	require.NoError(t, c.WriteData(7, true, nil))
	require.Equal(t, http2.ErrCodeProtocol, waitForFrame[*http2.GoAwayFrame](c).ErrCode)
	c.requireClosed()
}

func TestHTTP2DeadlinesEndAStalledStream(t *testing.T) {
	t.Parallel()
	results := make(chan error, 2)
	server := startServer(t, newHTTPServer(func(w http.ResponseWriter, r *http.Request) {
		controller, deadline := http.NewResponseController(w), time.Now().Add(10*time.Millisecond)
		assert.NoError(t, controller.SetReadDeadline(deadline))
		assert.NoError(t, controller.SetWriteDeadline(deadline))
		_, err := io.ReadAll(r.Body)
		results <- err
		_, err = w.Write(make([]byte, 2*maxFrameBytes))
		results <- err
	}))
	c := connectFrameClient(t, server.address, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	c.openStream(1)
	require.ErrorIs(t, <-results, os.ErrDeadlineExceeded)
	require.ErrorIs(t, <-results, os.ErrDeadlineExceeded)
	require.Equal(t, http2.ErrCodeInternal, waitForFrame[*http2.RSTStreamFrame](c).ErrCode)
}

func TestHTTP2ConnectionEndsAfterItsRequests(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"shutdown", "header", "idle"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			httpServer := newHTTPServer(func(w http.ResponseWriter, r *http.Request) {
				if cause == "header" {
					w.Header().Set("Connection", "close")
				}
				w.(http.Flusher).Flush()
				_, _ = io.Copy(w, r.Body)
			})
			if cause == "idle" {
				httpServer.IdleTimeout = 500 * time.Millisecond
			}
			server := startServer(t, httpServer)
			c := connectFrameClient(t, server.address)
			c.openStream(1)
			if cause == "shutdown" {
				waitForFrame[*http2.MetaHeadersFrame](c)
				go func() { _ = server.Shutdown(context.WithoutCancel(t.Context())) }()
			}
			if cause != "idle" {
				require.EqualValues(t, 1, waitForFrame[*http2.GoAwayFrame](c).LastStreamID)
				c.openStream(3)
				require.NoError(t, c.WriteData(3, true, []byte("ignored")))
			}
			require.NoError(t, c.WriteData(1, true, []byte("served")))
			require.Equal(t, "served", string(waitForFrame[*http2.DataFrame](c).Data()))
			if cause == "idle" {
				waitForFrame[*http2.GoAwayFrame](c)
			}
			c.requireClosed()
		})
	}
}

// curl discards a reply if the reset of its stream arrives with it.
func TestHTTP2ResetDoesNotAccompanyAnEarlyReply(t *testing.T) {
	t.Parallel()
	server := startServer(t, newHTTPServer(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	c, start := connectFrameClient(t, server.address), time.Now()
	c.openStream(1)
	require.True(t, waitForFrame[*http2.MetaHeadersFrame](c).StreamEnded())
	require.Equal(t, http2.ErrCodeNo, waitForFrame[*http2.RSTStreamFrame](c).ErrCode)
	require.GreaterOrEqual(t, time.Since(start), resetDelay)

	// A stream that the client ends after its reply no longer counts toward maxStreamCount.
	for index := range uint32(maxStreamCount + 1) {
		id := 2*index + 3
		c.openStream(id)
		require.Equal(t, id, waitForFrame[*http2.MetaHeadersFrame](c).StreamID)
		require.NoError(t, c.WriteData(id, true, []byte("late")))
	}
}
