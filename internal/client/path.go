package client

import (
	"fmt"
	"net/url"
	"path"
)

// checkPath refuses a path that an ID such as ".." has made unclean. A proxy would resolve it to another resource.
func checkPath(pathAndQuery string) error {
	parsed, err := url.Parse(pathAndQuery)
	if err == nil && path.Clean(parsed.Path) != parsed.Path {
		return fmt.Errorf("invalid ID or name in the path %q", parsed.Path)
	}
	return err
}
