package catalogclient

import (
	"time"

	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// CreditDowntime adds to the age of each commit the downtime that has followed it, up to the requested duration. It returns
// the greatest increase. The controller serves it.
var CreditDowntime = rpc.Procedure[time.Duration, time.Duration]("catalog/CreditDowntime")
