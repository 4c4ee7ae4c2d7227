//go:build !amd64

package jsonscan

func findSpecial(data []byte, offset int) int { return findSpecialPortably(data, offset) }
