package upload

import (
	"io"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
)

// uploadRotatedFile sends contents as the file that the source /app.log was before a rotation.
func (g *fakeGateway) uploadRotatedFile(contents string) error {
	size := int64(len(contents))
	return g.upload(g.t.Context(), Input{
		Label: "app.log.1", SourceName: "/app.log", IsRenamed: true, File: io.NewSectionReader(strings.NewReader(contents), 0, size), Size: size,
	}, math.MaxInt64)
}

func TestRotatedFileIsCompletedAfterItsSuccessorHasStarted(t *testing.T) {
	t.Parallel()
	for _, successor := range []string{"", "new1\n"} {
		g := startFakeGateway(t)
		g.uploadVersions("app.log", "old1\n")
		g.config.IsNewIfChanged = true
		g.uploadVersions("app.log", successor)
		g.config.IsNewIfChanged = false
		require.NoError(t, g.uploadRotatedFile("old1\nold2\n"))
		require.NoError(t, g.uploadRotatedFile("old1\nold2\n"))
		g.uploadVersions("app.log", "new1\nnew2\n")
		require.NoError(t, g.uploadRotatedFile("old1\nold2\nold3\n"))
		require.ErrorIs(t, g.uploadRotatedFile("other\n"), errChanged)
		require.ElementsMatch(t, []string{"old1", "old2", "old3", "new1", "new2"}, g.getMessages())
	}
}

func TestRotatedFilesWithEqualLinesAreEachStored(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	for range 3 {
		g.config.IsNew, g.config.IsNewIfChanged = false, false
		require.NoError(t, g.uploadRotatedFile("started\nfinished\n"))
		g.config.IsNew, g.config.IsNewIfChanged = true, true
		g.uploadVersions("app.log", "")
	}
	require.Len(t, g.getMessages(), 6)
}

// refusingTransport fails its first request, as a gateway that is down does.
type refusingTransport struct{ hasRefused bool }

func (r *refusingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !r.hasRefused {
		r.hasRefused = true
		return nil, io.ErrUnexpectedEOF
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestOutageAtTheStartOfARunIsRetriedIfAnEarlierRunHasSucceeded(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.config.RetryTimeout = time.Hour
	startOutage := func() {
		g.client = client.New(client.Config{URLs: []string{g.url}, MaxAttempts: 1, HTTPClient: &http.Client{Transport: &refusingTransport{}}})
	}
	startOutage()
	require.ErrorIs(t, g.uploadFile("app.log", "one\n"), io.ErrUnexpectedEOF, "the URL may be wrong")
	g.uploadVersions("app.log", "one\n")
	startOutage()
	g.uploadVersions("app.log", "one\ntwo\n")
	require.Equal(t, []string{"one", "two"}, g.getMessages())
}

func TestDamagedArchiveConcernsOnlyItself(t *testing.T) {
	t.Parallel()
	archive := createTarGzip(t, "a.log", formatLines("id", 0, 1000))
	require.True(t, IsInputError(startFakeGateway(t).uploadFile("input", archive[:len(archive)/2])))
}

func TestTableKeepsTheSpellingOfEventIDs(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.eventIDField = "id"
	g.uploadVersions("input.csv", "id,price\n1.1,1.10\n1.10,1.10\n")
	require.Equal(t, []string{`{"id":1.1,"price":1.10}`, `{"id":"1.10","price":1.10}`}, strings.Fields(g.getStored()))
}

func TestGuessedTimesAreCounted(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	uploader, err := New(g.client, g.config)
	require.NoError(t, err)
	contents := "2020-12-10 09:15:20 INFO up\nERROR down at 2020-12-10 11:00:00\n" + `{"ts":"2020-12-10 09:15:20","tz":"CST"}` + "\n"
	require.NoError(t, uploader.Upload(t.Context(), Input{Label: "pipe", Stream: strings.NewReader(contents)}))
	require.EqualValues(t, 2, uploader.GuessedTimeEvents.Load())
}

func TestFirstLineWithCarriageReturnsMayGetItsLineFeedLater(t *testing.T) {
	t.Parallel()
	g := startFakeGateway(t)
	g.uploadVersions("app.log", "10%\r50%\r", "10%\r50%\rdone\nnext\n", "10%\r50%\rdone\nnext\nlast\n")
	require.Equal(t, []string{"10%", "50%", "done", "next", "last"}, g.getMessages())
}
