package protocoltest

import (
	"math/rand/v2"
	"regexp"
	"slices"
)

var jsonTokenPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[{}\[\],:]`)

// RespaceJSON returns compact JSON with the whitespace that Python writes, and with random whitespace around some tokens.
func RespaceJSON(compact []byte) [][]byte {
	random := rand.New(rand.NewPCG(uint64(len(compact)), 0))
	drawSpace := func() []byte { return []byte([]string{" ", "\r\n\t", ""}[min(random.IntN(12), 2)]) }
	return [][]byte{
		jsonTokenPattern.ReplaceAllFunc(compact, func(token []byte) []byte {
			if token[0] == ',' || token[0] == ':' {
				return []byte{token[0], ' '}
			}
			return token
		}),
		jsonTokenPattern.ReplaceAllFunc(compact, func(token []byte) []byte { return slices.Concat(drawSpace(), token, drawSpace()) }),
	}
}
