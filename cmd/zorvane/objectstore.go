//go:build unix

package main

import (
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

type objectStoreCommand struct {
	node.Flags
	objstore.BucketFlags
	S3Listen  string `name:"s3-listen" env:"ZORVANE_S3_LISTEN" default:"127.0.0.1:8421" help:"Address of the S3 listener. Off loopback it uses TLS."`
	Faults    string `default:"none" enum:"none,s3,throttled,hostile" help:"Injected latency and errors: none, s3, throttled or hostile."`
	FaultSeed uint64 `help:"Seed of the fault injector (default: random)."`
}
