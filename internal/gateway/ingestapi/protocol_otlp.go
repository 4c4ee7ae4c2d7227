package ingestapi

import (
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/otlp"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// otlpSignal is one kind of OTLP export request.
type otlpSignal struct {
	table                      tenant.Table
	decodeProtobuf, decodeJSON protocol.DecodeFunc
}

var (
	otlpLogs   = otlpSignal{table: tenant.Logs, decodeProtobuf: otlp.DecodeLogsProtobuf, decodeJSON: otlp.DecodeLogsJSON}
	otlpTraces = otlpSignal{table: tenant.Spans, decodeProtobuf: otlp.DecodeTracesProtobuf, decodeJSON: otlp.DecodeTracesJSON}

	protobufContentType = []string{protobufMediaType}
	emptyJSONObject     = []byte("{}")
)

// otlpHTTPProtocol is OTLP/HTTP. Replies have the request's content type.
type otlpHTTPProtocol struct {
	signal otlpSignal
}

func (p otlpHTTPProtocol) parseHeaders(r *http.Request) (format bodyFormat, err error) {
	format.table = p.signal.table
	switch mediaType := getMediaType(r); mediaType {
	case protobufMediaType:
		format.decode = p.signal.decodeProtobuf
	case jsonMediaType:
		format.decode = p.signal.decodeJSON
		if format.charset, err = parseCharset(r); err != nil {
			return bodyFormat{}, err
		}
	default:
		return bodyFormat{}, newMediaTypeError(mediaType, protobufMediaType+" or "+jsonMediaType)
	}
	format.encoding, err = parseEncoding(r, "Content-Encoding")
	return format, err
}

// writeSuccess writes an export response without partial_success, which is an empty message.
func (otlpHTTPProtocol) writeSuccess(w http.ResponseWriter, r *http.Request, _ ingestOutcome) {
	if getMediaType(r) == protobufMediaType {
		httpapi.WriteBody(w, http.StatusOK, protobufContentType, nil)
	} else {
		httpapi.WriteBody(w, http.StatusOK, httpapi.JSONContentType, emptyJSONObject)
	}
}

func (otlpHTTPProtocol) writeFailure(w http.ResponseWriter, r *http.Request, failure *apierror.Error) {
	marshal, contentType := protojson.Marshal, httpapi.JSONContentType
	if getMediaType(r) == protobufMediaType {
		marshal, contentType = proto.Marshal, protobufContentType
	}
	encoded, _ := marshal(newRPCStatus(failure)) // Fails only on invalid UTF-8, which newRPCStatus replaces.
	httpapi.WriteBody(w, httpapi.SetErrorHeaders(w, failure), contentType, encoded)
}

// otlpGRPCProtocol is OTLP/gRPC. A unary call is an HTTP/2 POST of one length-prefixed message, so it is served without a
// gRPC server, which would read and decompress the message before admission.
type otlpGRPCProtocol struct {
	signal otlpSignal
}

const grpcPrefixBytes = 5

var (
	grpcContentType      = []string{"application/grpc"}
	grpcAcceptedEncoding = []string{"gzip,zstd,deflate,snappy,identity"}
	grpcStatusOK         = []string{"0"}
	emptyGRPCMessage     = make([]byte, grpcPrefixBytes)
)

func (p otlpGRPCProtocol) parseHeaders(r *http.Request) (bodyFormat, error) {
	if mediaType := getMediaType(r); mediaType != "application/grpc" && mediaType != "application/grpc+proto" {
		return bodyFormat{}, newMediaTypeError(mediaType, "application/grpc")
	}
	encoding, err := parseEncoding(r, "Grpc-Encoding")
	return bodyFormat{table: p.signal.table, encoding: encoding, isGRPC: true, decode: p.signal.decodeProtobuf}, err
}

func (otlpGRPCProtocol) writeSuccess(w http.ResponseWriter, _ *http.Request, _ ingestOutcome) {
	w.Header()[http.TrailerPrefix+"Grpc-Status"] = grpcStatusOK
	httpapi.WriteBody(w, http.StatusOK, grpcContentType, emptyGRPCMessage)
}

// writeFailure writes a trailers-only response: one HEADERS frame with the status.
func (otlpGRPCProtocol) writeFailure(w http.ResponseWriter, _ *http.Request, failure *apierror.Error) {
	rpcStatus := newRPCStatus(failure)
	header := w.Header()
	header["Grpc-Accept-Encoding"] = grpcAcceptedEncoding
	header.Set("Grpc-Status", strconv.Itoa(int(rpcStatus.GetCode())))
	header.Set("Grpc-Message", strings.ReplaceAll(url.PathEscape(rpcStatus.GetMessage()), "%20", " "))
	if encoded, err := proto.Marshal(rpcStatus); err == nil {
		header.Set("Grpc-Status-Details-Bin", base64.RawStdEncoding.EncodeToString(encoded))
	}
	httpapi.WriteBody(w, http.StatusOK, grpcContentType, nil)
}

// unwrapGRPCMessage returns the one message in wire and its encoding. declared is the call's grpc-encoding.
func unwrapGRPCMessage(wire []byte, declared body.Encoding) ([]byte, body.Encoding, error) {
	if len(wire) < grpcPrefixBytes || int64(binary.BigEndian.Uint32(wire[1:])) != int64(len(wire)-grpcPrefixBytes) {
		return nil, 0, apierror.New(apierror.Invalid, "invalid_grpc_message", "the body of %d bytes is not one length-prefixed gRPC message", len(wire))
	}
	switch flag := wire[0]; {
	case flag == 0:
		return wire[grpcPrefixBytes:], body.Identity, nil
	case flag == 1 && declared != body.Identity:
		return wire[grpcPrefixBytes:], declared, nil
	default:
		return nil, 0, apierror.New(apierror.Invalid, "invalid_grpc_message", "the compressed flag is %d and grpc-encoding is %s", flag, declared)
	}
}

var errMetricsNotStored = apierror.New(apierror.NotFound, "unknown_route", "metrics are not stored: turn off their exporter, as with OTEL_METRICS_EXPORTER=none")

// refuseMetrics returns the handler of an OTLP metrics endpoint. SDKs export metrics by default, and log the reason only if it
// has their protocol's error form.
func refuseMetrics(adapter ingestProtocol) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		httpapi.DiscardBody(w, r)
		adapter.writeFailure(w, r, errMetricsNotStored)
	}
}

// grpcCodes maps HTTP statuses to gRPC codes. A throttle is UNAVAILABLE, which every OTLP exporter retries.
// RESOURCE_EXHAUSTED without RetryInfo is final.
var grpcCodes = map[int]codes.Code{
	http.StatusUnauthorized:          codes.Unauthenticated,
	http.StatusForbidden:             codes.PermissionDenied,
	http.StatusNotFound:              codes.Unimplemented,
	http.StatusRequestEntityTooLarge: codes.ResourceExhausted,
	http.StatusUnsupportedMediaType:  codes.Unimplemented,
	http.StatusTooManyRequests:       codes.Unavailable,
	http.StatusServiceUnavailable:    codes.Unavailable,
}

func newRPCStatus(failure *apierror.Error) *status.Status {
	code, isMapped := grpcCodes[failure.Class.HTTPStatus()]
	if !isMapped {
		code = codes.InvalidArgument
	}
	rpcStatus := &status.Status{Code: int32(code), Message: strings.ToValidUTF8(failure.Code+": "+failure.Message, "\uFFFD")}
	if code == codes.Unavailable {
		delay := durationpb.New(time.Duration(httpapi.GetRetryAfterSeconds(failure)) * time.Second)
		if detail, err := anypb.New(&errdetails.RetryInfo{RetryDelay: delay}); err == nil {
			rpcStatus.Details = []*anypb.Any{detail}
		}
	}
	return rpcStatus
}
