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

	"github.com/zorvane/zorvane/internal/metastore/internal/clock"
)

const (
	clockServiceName = "zorvane.metastore.Clock"
	clockMethodName  = "Read"
	// MaxClockUncertainty bounds the error of ReadClock while some members do not answer.
	MaxClockUncertainty = 10 * time.Second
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
// returns ErrUnavailable if the clocks of the members that did not answer could move it by more than MaxClockUncertainty.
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

// computeMedianTime estimates the median of memberCount clocks from the readings of some of them.
func computeMedianTime(readings []time.Time, memberCount int) (time.Time, error) {
	if len(readings) <= memberCount/2 {
		return time.Time{}, fmt.Errorf("%w: %d of %d members reported their clock", ErrUnavailable, len(readings), memberCount)
	}
	slices.SortFunc(readings, time.Time.Compare)
	// These are the medians if every missing clock is behind, or ahead of, all others.
	earliest, latest := readings[len(readings)-1-memberCount/2], readings[memberCount/2]
	if latest.Sub(earliest) > MaxClockUncertainty {
		return time.Time{}, fmt.Errorf("%w: the median of the members' clocks is between %s and %s", ErrUnavailable, earliest, latest)
	}
	return earliest.Add(latest.Sub(earliest) / 2), nil
}

func (c *Client) readMemberClock(ctx context.Context, e *endpoint) (time.Time, error) {
	var reading timestamppb.Timestamp
	err := e.connection.Invoke(ctx, "/"+clockServiceName+"/"+clockMethodName, &emptypb.Empty{}, &reading)
	switch status.Code(err) {
	case codes.OK:
		return reading.AsTime(), nil
	case codes.Unimplemented:
		return c.readDateHeader(ctx, e)
	default:
		return time.Time{}, err
	}
}

// readDateHeader reads the clock of an external etcd, to the second, from an HTTP response.
func (c *Client) readDateHeader(ctx context.Context, e *endpoint) (time.Time, error) {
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
