package metastore

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/zorvane/zorvane/internal/platform/clock"
)

// RegisterClockService adds a service that returns the wall time to a member's gRPC server. Only the release of cluster version 2
// calls it: its nodes exit beside a member without it. It can go once release.MinClusterVersion is 3.
func RegisterClockService(server *grpc.Server) {
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "zorvane.metastore.Clock",
		Methods: []grpc.MethodDesc{{
			MethodName: "Read",
			Handler: func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
				return timestamppb.New(clock.Now()), nil
			},
		}},
	}, nil)
}
