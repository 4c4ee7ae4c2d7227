package metastore

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/zorvane/zorvane/internal/platform/clock"
)

const (
	clockServiceName = "zorvane.metastore.Clock"
	clockMethodName  = "Read"
	// MaxClockDisagreement is how far apart the clocks of a majority may be for ReadClock to succeed.
	MaxClockDisagreement = time.Minute
)

// RegisterClockService adds the service that [Client.ReadClock] calls to a member's gRPC server.
func RegisterClockService(server *grpc.Server) {
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: clockServiceName,
		Methods: []grpc.MethodDesc{{
			MethodName: clockMethodName,
			Handler: func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
				return timestamppb.New(clock.Now()), nil
			},
		}},
	}, nil)
}

// ReadClock returns the median of the members' wall clocks, which a minority of wrong clocks cannot move far. It
// returns ErrUnavailable unless a majority answers and agrees within MaxClockDisagreement.
func (c *Client) ReadClock(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	results := make(chan time.Time, len(c.endpoints))
	for _, e := range c.endpoints {
		go func() {
			reading, _ := c.readMemberClock(ctx, e) // A failure is the zero time.
			results <- reading
		}()
	}
	var readings []time.Time
	for range c.endpoints {
		if reading := <-results; !reading.IsZero() {
			readings = append(readings, reading)
		}
	}
	return computeMedianTime(readings, len(c.endpoints))
}

// computeMedianTime returns the median of readings, limited to the span of a majority of memberCount that agrees.
func computeMedianTime(readings []time.Time, memberCount int) (time.Time, error) {
	if len(readings) <= memberCount/2 {
		return time.Time{}, fmt.Errorf("%w: only %d of the %d members in --metastore answered a read of the clock", ErrUnavailable, len(readings), memberCount)
	}
	slices.SortFunc(readings, time.Time.Compare)
	// The median of all members, whatever the missing readings are, lies within the span of any majority.
	for first, last := 0, memberCount/2; last < len(readings); first, last = first+1, last+1 {
		if readings[last].Sub(readings[first]) <= MaxClockDisagreement {
			return readings[min(max(len(readings)/2, first), last)], nil
		}
	}
	return time.Time{}, fmt.Errorf("%w: no majority of %d members has clocks within %s: read %v", ErrUnavailable, memberCount, MaxClockDisagreement, readings)
}

func (c *connection) readMemberClock(ctx context.Context, e *endpoint) (time.Time, error) {
	reading, err := e.callClockService(ctx)
	if status.Code(err) == codes.Unimplemented {
		return c.readDateHeader(ctx, e)
	}
	return reading, err
}

func (e *endpoint) callClockService(ctx context.Context) (time.Time, error) {
	var reading timestamppb.Timestamp
	if err := e.connection.Invoke(ctx, "/"+clockServiceName+"/"+clockMethodName, &emptypb.Empty{}, &reading); err != nil {
		return time.Time{}, err
	}
	return reading.AsTime(), nil
}

// readDateHeader reads the clock of an external etcd, to the second, from an HTTP response.
func (c *connection) readDateHeader(ctx context.Context, e *endpoint) (time.Time, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.url+"/version", nil)
	if err != nil {
		return time.Time{}, err
	}
	response, err := (&http.Transport{TLSClientConfig: c.tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return time.Time{}, err
	}
	_ = response.Body.Close()
	return http.ParseTime(response.Header.Get("Date"))
}
