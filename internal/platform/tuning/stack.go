package tuning

import "runtime"

// GrowStack enlarges the stack of a new goroutine to 16 KiB. Growing it step by step, under ever more frames, is a tenth of the
// CPU of a short call.
//
//go:noinline
func GrowStack() {
	var frame [10 << 10]byte
	runtime.KeepAlive(&frame)
}
