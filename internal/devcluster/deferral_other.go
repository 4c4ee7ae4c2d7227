//go:build !linux

package devcluster

import "errors"

func checkDeferralPrivilege() error { return errors.ErrUnsupported }

func setProcessDeferred(int, bool) {}

func isProcessRunnable(int) bool { return false }
