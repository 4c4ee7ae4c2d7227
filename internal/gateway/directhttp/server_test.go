package directhttp

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// waitTimeout only ends a test that would otherwise hang.
const waitTimeout = 30 * time.Second

type testServer struct {
	*Server
	address string

	mutex  sync.Mutex
	states []http.ConnState
}

// describeRequest replies with what it has received, and tells in a header which server called it.
func describeRequest(w http.ResponseWriter, r *http.Request) {
	_, isDirect := w.(*replyWriter)
	w.Header().Set("Direct", strconv.FormatBool(isDirect))
	content, err := io.ReadAll(r.Body)
	fmt.Fprintf(w, "%s %s %s %s %d %q %t %s", r.Method, r.URL, r.Proto, r.Host, r.ContentLength, r.Header["X-Value"], err != nil, content)
}

func newHTTPServer(handler http.HandlerFunc) *http.Server {
	return &http.Server{
		Handler: handler, ErrorLog: log.New(io.Discard, "", 0),
		ReadHeaderTimeout: waitTimeout, ReadTimeout: waitTimeout, IdleTimeout: waitTimeout,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return ctx },
	}
}

func startServer(t *testing.T, httpServer *http.Server) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &testServer{address: listener.Addr().String()}
	httpServer.ConnState = func(socket net.Conn, state http.ConnState) {
		assert.IsType(t, &net.TCPConn{}, socket)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.states = append(s.states, state)
	}
	s.Server = NewServer(httpServer, func(path string) bool { return strings.HasPrefix(path, "/direct") })
	result := make(chan error)
	go func() { result <- s.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, s.Close())
		require.ErrorIs(t, <-result, http.ErrServerClosed)
	})
	return s
}

type testClient struct {
	*net.TCPConn
	t       require.TestingT
	replies *bufio.Reader
}

func connectClient(t require.TestingT, address string) testClient {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	require.NoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	return testClient{TCPConn: socket.(*net.TCPConn), t: t, replies: bufio.NewReader(socket)}
}

func (c testClient) sendText(text string) {
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
}

type testReply struct {
	status           int
	content          string
	isDirect, isLast bool
}

func (c testClient) readReply() (testReply, error) {
	reply, err := http.ReadResponse(c.replies, nil)
	if err != nil {
		return testReply{}, err
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	return testReply{status: reply.StatusCode, content: string(content), isDirect: reply.Header.Get("Direct") == "true", isLast: reply.Close}, err
}

func (c testClient) requireReply() testReply {
	reply, err := c.readReply()
	require.NoError(c.t, err)
	return reply
}

func (c testClient) requireClosed() {
	_, err := c.replies.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}

func formatPost(path, content string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", path, len(content), content)
}

func drawRequest(t *rapid.T) string {
	content := strings.Repeat("x", rapid.SampledFrom([]int{0, 1, 5000, 3 * maxBufferedBytes}).Draw(t, "size"))
	chunks := "0\r\n"
	if content != "" {
		chunks = fmt.Sprintf("%x\r\n%s\r\n0\r\n", len(content), content)
	}
	lengthField := fmt.Sprintf("Content-Length: %d\r\n", len(content))
	return rapid.SampledFrom([]string{"POST", "POST", "PUT", "GET"}).Draw(t, "method") + " " +
		rapid.SampledFrom([]string{"/direct", "/direct?a=%20", "/direct/%2F", "/other", "http://g/direct"}).Draw(t, "target") + " HTTP/1.1\r\nHost: h\r\n" +
		rapid.SampledFrom([]string{
			"", "", "x-value: a\r\nX-VALUE:  b \r\n", "X-Value: " + strings.Repeat("v", readBufferBytes) + "\r\n", "X-Value: a\n", "X-Value: a\r\n b\r\n",
			"Expect: nothing\r\n", "Connection: keep-alive\r\n", "Connection: close\r\n", "no colon\r\n",
		}).Draw(t, "field") +
		rapid.SampledFrom([]string{
			lengthField + "\r\n" + content, lengthField + "\r\n" + content, "\r\n", lengthField + lengthField + "\r\n" + content,
			"Transfer-Encoding: chunked\r\n\r\n" + chunks + "\r\n", "Transfer-Encoding: chunked\r\n\r\n" + chunks + "Checksum: 1\r\n\r\n",
			"Transfer-Encoding: chunked\r\n" + lengthField + "\r\n" + chunks + "\r\n", "Transfer-Encoding: identity\r\n" + lengthField + "\r\n" + content,
			"Content-Length: -1\r\n\r\n",
		}).Draw(t, "body")
}

func TestRepliesEqualThoseOfNetHTTP(t *testing.T) {
	t.Parallel()
	server, reference := startServer(t, newHTTPServer(describeRequest)), httptest.NewServer(http.HandlerFunc(describeRequest))
	defer reference.Close()
	directCount := 0
	rapid.Check(t, func(t *rapid.T) {
		requests := rapid.SliceOfN(rapid.Custom(drawRequest), 1, 5).Draw(t, "requests")
		text := strings.Join(requests, "")
		splitIndex := rapid.IntRange(0, len(text)).Draw(t, "split")
		listReplies := func(address string) (replies []testReply) {
			client := connectClient(t, address)
			defer client.Close()
			go func() { // The requests are pipelined. The server may close the connection before their end.
				_, _ = io.WriteString(client, text[:splitIndex])
				_, _ = io.WriteString(client, text[splitIndex:])
			}()
			// A reset can discard the last replies, so only those before an error or the end of the connection are compared.
			for range requests {
				reply, err := client.readReply()
				if err != nil || reply.isLast {
					break
				}
				if reply.isDirect {
					directCount, reply.isDirect = directCount+1, false
				}
				replies = append(replies, reply)
			}
			return replies
		}
		expected, actual := listReplies(reference.Listener.Addr().String()), listReplies(server.address)
		if len(expected) < len(requests) {
			require.Less(t, len(actual), len(requests))
			count := min(len(expected), len(actual))
			expected, actual = append([]testReply{}, expected[:count]...), append([]testReply{}, actual[:count]...)
		}
		require.Equal(t, expected, actual)
	})
	require.Positive(t, directCount)
}

func TestConnectionReturnsToTheDirectPath(t *testing.T) {
	t.Parallel()
	server := startServer(t, newHTTPServer(describeRequest))
	client := connectClient(t, server.address)
	for _, path := range []string{"/direct", "/other", "/direct"} {
		client.sendText(formatPost(path, "a") + "\r\n")
		require.Equal(t, path == "/direct", client.requireReply().isDirect)
	}
	client.sendText("POST /direct HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
	require.Equal(t, http.StatusContinue, client.requireReply().status)
	client.sendText("a" + formatPost("/direct", "b"))
	require.False(t, client.requireReply().isDirect)
	require.True(t, client.requireReply().isDirect)
	require.NoError(t, client.Close())

	expected := []http.ConnState{http.StateNew}
	for range 5 {
		expected = append(expected, http.StateActive, http.StateIdle)
	}
	require.Eventually(t, func() bool { return len(server.listConnections()) == 0 }, waitTimeout, time.Millisecond)
	require.Equal(t, append(expected, http.StateClosed), server.states)
}

func TestEveryProtocolIsServed(t *testing.T) {
	t.Parallel()
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for _, scheme := range []string{"http", "https"} {
		for _, majorVersion := range []int{1, 2} {
			httpServer, transport := newHTTPServer(describeRequest), certified.Client().Transport.(*http.Transport).Clone()
			if scheme == "https" {
				httpServer.TLSConfig = &tls.Config{Certificates: certified.TLS.Certificates}
			}
			transport.Protocols = new(http.Protocols)
			transport.Protocols.SetHTTP1(majorVersion == 1)
			transport.Protocols.SetHTTP2(majorVersion == 2)
			transport.Protocols.SetUnencryptedHTTP2(majorVersion == 2)
			url := scheme + "://" + startServer(t, httpServer).address
			var group sync.WaitGroup
			for index := range 32 { // More handshakes than slots.
				group.Go(func() {
					path := []string{"/direct", "/other"}[index%2]
					reply, err := (&http.Client{Transport: transport}).Post(url+path, "", strings.NewReader("a"))
					if assert.NoError(t, err) {
						defer reply.Body.Close()
						assert.Equal(t, majorVersion, reply.ProtoMajor)
						assert.Equal(t, strconv.FormatBool(majorVersion == 1 && path == "/direct"), reply.Header.Get("Direct"))
					}
				})
			}
			group.Wait()
			transport.CloseIdleConnections()
		}
	}
}

func TestDepartedClientEndsTheContext(t *testing.T) {
	t.Parallel()
	results := make(chan error)
	server := startServer(t, newHTTPServer(func(_ http.ResponseWriter, r *http.Request) {
		_, err := io.ReadAll(r.Body)
		if err == nil {
			<-r.Context().Done()
		}
		results <- err
	}))
	for _, path := range []string{"/direct", "/other"} {
		for missingCount, expected := range []error{nil, io.ErrUnexpectedEOF} {
			client, text := connectClient(t, server.address), formatPost(path, "ab")
			client.sendText(text[:len(text)-missingCount])
			require.NoError(t, client.Close())
			require.Equal(t, expected, <-results, path)
		}
	}
}

func TestSlowHandlerKeepsTheConnection(t *testing.T) {
	t.Parallel()
	client := connectClient(t, startServer(t, newHTTPServer(func(w http.ResponseWriter, r *http.Request) {
		describeRequest(w, r)
		time.Sleep(2 * departureCheckDelay)
		assert.NoError(t, r.Context().Err())
	})).address)
	client.sendText(formatPost("/direct", "a") + formatPost("/direct", "b"))
	require.True(t, strings.HasSuffix(client.requireReply().content, " a"))
	require.True(t, strings.HasSuffix(client.requireReply().content, " b"))
	client.sendText(formatPost("/direct", "c"))
	require.True(t, strings.HasSuffix(client.requireReply().content, " c"))
}

func TestHandlerDecidesHowTheConnectionEnds(t *testing.T) {
	t.Parallel()
	server := startServer(t, newHTTPServer(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/direct/unread" {
			return
		}
		_, _ = io.ReadAll(r.Body)
		switch r.URL.Path {
		case "/direct/empty":
			w.WriteHeader(http.StatusNoContent)
		case "/direct/close":
			w.Header().Set("Connection", "close")
		case "/direct/abort":
			w.Header().Set("Content-Length", "1")
			assert.NoError(t, http.NewResponseController(w).Flush())
			panic(http.ErrAbortHandler)
		}
	}))
	for _, path := range []string{"/direct/unread", "/direct/close", "/direct/abort"} {
		client := connectClient(t, server.address)
		client.sendText(formatPost("/direct/empty", "a"))
		require.Equal(t, testReply{status: http.StatusNoContent}, client.requireReply())
		client.sendText(formatPost(path, formatPost("/direct/empty", "a")))
		if reply, err := client.readReply(); path == "/direct/abort" {
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		} else {
			require.Equal(t, testReply{status: http.StatusOK, isLast: true}, reply)
		}
		client.requireClosed()
	}
}

func TestTimeoutsCloseTheConnection(t *testing.T) {
	t.Parallel()
	const timeout = 100 * time.Millisecond
	request := formatPost("/direct", "ab")
	for name, test := range map[string]struct {
		setTimeout func(*http.Server)
		text       string
		replyCount int
	}{
		"no request":     {func(s *http.Server) { s.ReadHeaderTimeout = timeout }, "", 0},
		"partial header": {func(s *http.Server) { s.ReadHeaderTimeout = 10 * timeout }, request + request[:20], 1},
		"partial body":   {func(s *http.Server) { s.ReadTimeout = timeout }, request[:len(request)-1], 1},
		"idle":           {func(s *http.Server) { s.IdleTimeout = timeout }, request, 1},
	} {
		t.Run(name, func(t *testing.T) {
			httpServer := newHTTPServer(describeRequest)
			httpServer.ReadHeaderTimeout, httpServer.ReadTimeout, httpServer.IdleTimeout = time.Hour, time.Hour, time.Hour
			test.setTimeout(httpServer)
			client := connectClient(t, startServer(t, httpServer).address)
			client.sendText(test.text)
			for range test.replyCount {
				client.requireReply()
			}
			client.requireClosed()
		})
	}
}

func TestShutdownFinishesRequestsInFlight(t *testing.T) {
	t.Parallel()
	started, released := make(chan struct{}), make(chan struct{})
	server := startServer(t, newHTTPServer(func(w http.ResponseWriter, r *http.Request) {
		describeRequest(w, r)
		started <- struct{}{}
		<-released
	}))
	idle, active := connectClient(t, server.address), []testClient{}
	for _, path := range []string{"/direct", "/other"} {
		active = append(active, connectClient(t, server.address))
		active[len(active)-1].sendText(formatPost(path, "a"))
		<-started
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, server.Shutdown(ctx), context.DeadlineExceeded)
	idle.requireClosed()
	close(released)
	for _, client := range active {
		require.True(t, client.requireReply().isLast)
		client.requireClosed()
	}
	require.NoError(t, server.Shutdown(t.Context()))
}
