#include "textflag.h"

// The loop tests 64 bytes at a time, so that most calls take no branch that depends on the data. Offsets are compared without
// a sign, so a negative one reaches the bounds checks of the portable function.

DATA specials<>+0(SB)/4, $0x02020202
DATA specials<>+4(SB)/4, $0x20202020
DATA specials<>+8(SB)/4, $0x5c5c5c5c
GLOBL specials<>(SB), RODATA|NOPTR, $12

// MATCH_SPECIALS sets a bit of result for each special byte. XOR with 2 swaps the quote and the space.
#define MATCH_SPECIALS(source, result) \
	VPXOR     source, Y2, Y0; \
	VPMAXUB   Y0, Y3, Y0;     \
	VPCMPEQB  Y0, Y3, Y0;     \
	VPCMPEQB  source, Y4, Y1; \
	VPOR      Y0, Y1, Y0;     \
	VPMOVMSKB Y0, result

// func findSpecial(data []byte, offset int) int
TEXT ·findSpecial(SB), NOSPLIT, $0-40
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), DX
	MOVQ offset+24(FP), AX
	CMPB ·usesAVX2(SB), $0
	JEQ  portable
	SUBQ $64, DX
	JLT  portable
	VPBROADCASTD specials<>+0(SB), Y2
	VPBROADCASTD specials<>+4(SB), Y3
	VPBROADCASTD specials<>+8(SB), Y4

loop:
	CMPQ AX, DX
	JHI  tail
	MATCH_SPECIALS((SI)(AX*1), BX)
	MATCH_SPECIALS(32(SI)(AX*1), CX)
	SHLQ $32, CX
	ORQ  CX, BX
	JZ   next
	VZEROUPPER
	TZCNTQ BX, BX
	ADDQ BX, AX
	MOVQ AX, ret+32(FP)
	RET

next:
	ADDQ $64, AX
	JMP  loop

tail:
	VZEROUPPER
	MOVQ AX, offset+24(FP)

portable:
	JMP ·findSpecialPortably(SB)
