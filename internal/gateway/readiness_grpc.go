package gateway

import (
	"context"
	"net/http"
	"net/url"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

const maxHealthRequestBytes = 1 << 10

// healthService is /readyz in the gRPC health checking protocol.
type healthService struct {
	healthpb.UnimplementedHealthServer
	gateway *Server
}

func (s *Server) newGRPCHealthHandler() http.Handler {
	server := grpc.NewServer(grpc.MaxRecvMsgSize(maxHealthRequestBytes))
	healthpb.RegisterHealthServer(server, healthService{gateway: s})
	return http.MaxBytesHandler(server, maxHealthRequestBytes)
}

// Check answers for the whole server, whose name is empty, and for the OTLP services.
func (h healthService) Check(ctx context.Context, request *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if name := request.GetService(); name != "" {
		path := "/" + name + "/Export"
		if _, pattern := h.gateway.mux.Handler(&http.Request{Method: http.MethodPost, URL: &url.URL{Path: path}}); pattern != "POST "+path {
			return nil, status.Errorf(codes.NotFound, "service %q does not exist", name)
		}
	}
	response := &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}
	if h.gateway.readiness.Call(ctx) != nil {
		response.Status = healthpb.HealthCheckResponse_NOT_SERVING
	}
	return response, nil
}
