#include "textflag.h"

// An ASCII byte is in a run if the entries of its low and its high four bits share a bit. The bits stand for the rows of the
// digits (1), of A to O and a to o (2), of P to Z and the underscore (4), and of p to z (8).
DATA classes<>+0(SB)/8, $0x0f0f0f0f0f0f0f0d
DATA classes<>+8(SB)/8, $0x06020202020e0f0f
DATA classes<>+16(SB)/8, $0x0802040201000000
DATA classes<>+24(SB)/8, $0
DATA classes<>+32(SB)/4, $0x0f0f0f0f
GLOBL classes<>(SB), RODATA|NOPTR, $36

#define FIND_RUN_BYTES(source, result) \
	VMOVDQU   source, Y0; \
	VPSRLW    $4, Y0, Y1; \
	VPAND     Y4, Y1, Y1; \
	VPSHUFB   Y1, Y3, Y1; \
	VPSHUFB   Y0, Y2, Y6; \
	VPAND     Y6, Y1, Y1; \
	VPCMPGTB  Y5, Y1, Y1; \
	VPOR      Y0, Y1, Y1; \
	VPMOVMSKB Y1, result

// func findRunBytesAVX2(text *[64]byte) uint64
TEXT ·findRunBytesAVX2(SB), NOSPLIT, $0-16
	MOVQ           text+0(FP), SI
	VBROADCASTI128 classes<>+0(SB), Y2
	VBROADCASTI128 classes<>+16(SB), Y3
	VPBROADCASTD   classes<>+32(SB), Y4
	VPXOR          Y5, Y5, Y5
	FIND_RUN_BYTES((SI), AX)
	FIND_RUN_BYTES(32(SI), BX)
	SHLQ           $32, BX
	ORQ            BX, AX
	MOVQ           AX, ret+8(FP)
	VZEROUPPER
	RET
