package metastore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	// minEtcdVersion is the oldest minor version that the tests use.
	minEtcdVersion = "3.7.0"
	// etcdRequestOverheadBytes is what etcd adds to --max-request-bytes for its limit on a gRPC message.
	etcdRequestOverheadBytes = 512 << 10
	// maxClockFailureCount failed HTTP requests, each right after a gRPC answer, show that the port serves no HTTP.
	maxClockFailureCount = 3
	// maxUncompactedRevision is far above the number of revisions in five minutes of a small cluster.
	maxUncompactedRevision = 100_000
)

var (
	errUnsuitableEtcd = errors.New("unsuitable external etcd")
	errNoDateHeader   = errors.New("its client port serves no HTTP, from whose Date header retention reads the time: remove --listen-client-http-urls")
)

// CheckExternalMembers returns an error that names the setting if a member is an external etcd that the cluster cannot run
// on. It waits for each member to answer, writes nothing, and returns nil if ctx ends.
func (c *Client) CheckExternalMembers(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, e := range c.endpoints {
		group.Go(func() error {
			for clockFailureCount := 0; ; {
				err := c.checkMember(ctx, e)
				if errors.Is(err, errNoDateHeader) {
					if clockFailureCount++; clockFailureCount == maxClockFailureCount {
						return fmt.Errorf("%w at %s: %w", errUnsuitableEtcd, e.url, err)
					}
				}
				if err == nil || errors.Is(err, errUnsuitableEtcd) {
					return err
				}
				if !retry.Sleep(ctx, maxBackoff) {
					return nil
				}
			}
		})
	}
	return group.Wait()
}

func (c *connection) checkMember(ctx context.Context, e *endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := e.callClockService(ctx); status.Code(err) != codes.Unimplemented {
		return err // An embedded member has that service.
	}
	member, err := pb.NewMaintenanceClient(e.connection).Status(ctx, &pb.StatusRequest{})
	if err == nil {
		_, err = e.kv.Get(ctx, rootPrefix, clientv3.WithSerializable())
	}
	if classifyPermanentError(err) != nil {
		return fmt.Errorf("%w at %s: run `etcdctl auth disable`, or give the user of --metastore-cert-file the role root: %w", errUnsuitableEtcd, e.url, err)
	} else if err != nil {
		return err
	}
	corrections, err := e.listLimitCorrections(ctx)
	if version, err := semver.NewVersion(member.Version); err != nil || version.LessThan(*semver.New(minEtcdVersion)) {
		corrections = append(corrections, fmt.Sprintf("upgrade it from version %s to %s or later", member.Version, minEtcdVersion))
	}
	if len(corrections) > 0 {
		return fmt.Errorf("%w at %s: %s", errUnsuitableEtcd, e.url, strings.Join(corrections, "; "))
	} else if err != nil {
		return err
	}
	if _, err := c.readDateHeader(ctx, e); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return fmt.Errorf("%w (%w)", errNoDateHeader, err)
	}
	c.warnOfSuspectSettings(ctx, e, member.Header.Revision)
	return nil
}

// listLimitCorrections sends the largest requests as local reads, and returns an instruction for each limit that is too low.
func (e *endpoint) listLimitCorrections(ctx context.Context) (corrections []string, err error) {
	reads := slices.Repeat([]clientv3.Op{clientv3.OpGet(rootPrefix, clientv3.WithSerializable())}, MaxTransactionOperations)
	if _, err := e.kv.Txn(ctx).Else(reads...).Commit(); errors.Is(err, rpctypes.ErrTooManyOps) {
		corrections = append(corrections, fmt.Sprintf("start it with --max-txn-ops=%d", MaxTransactionOperations))
	} else if err != nil {
		return nil, err
	}
	// The branch is not taken, but counts toward the size.
	const framingBytes = 64
	largeRead := clientv3.OpGet(strings.Repeat("z", MaxRequestBytes+etcdRequestOverheadBytes-framingBytes), clientv3.WithSerializable())
	if _, err = e.kv.Txn(ctx).Else(largeRead).Commit(); status.Code(err) == codes.ResourceExhausted {
		return append(corrections, fmt.Sprintf("start it with --max-request-bytes=%d", MaxRequestBytes)), nil
	}
	return corrections, err
}

// warnOfSuspectSettings logs findings that a correct etcd can also show for a while.
func (c *connection) warnOfSuspectSettings(ctx context.Context, e *endpoint, revision int64) {
	if _, err := e.kv.Get(ctx, rootPrefix, clientv3.WithRev(1), clientv3.WithSerializable()); err == nil && revision > maxUncompactedRevision {
		c.logger.Warn("the external etcd has never compacted its history: start it with --auto-compaction-retention=5m", "url", e.url, "revision", revision)
	}
	if list, err := pb.NewClusterClient(e.connection).MemberList(ctx, &pb.MemberListRequest{}); err == nil && len(list.Members) > len(c.endpoints) {
		c.logger.Warn("--metastore does not list every member of the external etcd", "member_count", len(list.Members), "listed_count", len(c.endpoints))
	}
}
