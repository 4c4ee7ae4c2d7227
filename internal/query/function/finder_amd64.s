#include "go_asm.h"
#include "textflag.h"

// ESC, a backslash and u.
DATA  escapeBytes<>+0(SB)/4, $0x00755c1b
GLOBL escapeBytes<>(SB), RODATA|NOPTR, $4

// func skipToHitsAVX2(test *hitTest, data *byte, from, limit int) (next int, hits uint32)
TEXT ·skipToHitsAVX2(SB), NOSPLIT, $0-44
	MOVQ         test+0(FP), DI
	MOVQ         data+8(FP), SI
	MOVQ         from+16(FP), AX
	MOVQ         limit+24(FP), CX
	MOVQ         hitTest_rareOffsets(DI), R8
	MOVQ         (hitTest_rareOffsets+8)(DI), R9
	ADDQ         SI, R8
	ADDQ         SI, R9
	VPBROADCASTB hitTest_expected(DI), Y0
	VPBROADCASTB (hitTest_expected+1)(DI), Y1
	VPBROADCASTB (hitTest_expected+2)(DI), Y2
	VPBROADCASTB hitTest_caseBit(DI), Y3
	VPSLLW       $2, Y3, Y4                      // The high bit of each byte, if case is ignored.
	VPXOR        Y5, Y5, Y5
	MOVQ         hitTest_secondOffset(DI), R10
	ADDQ         SI, R10
	VPBROADCASTB escapeBytes<>+0(SB), Y10
	VPBROADCASTB escapeBytes<>+1(SB), Y11
	VPBROADCASTB escapeBytes<>+2(SB), Y12

step:
	// A cached block comes from main memory, and the processor does not prefetch across pages.
	PREFETCHT0 2048(SI)(AX*1)

	// A zero byte in Y7 marks a position where all three bytes match.
	VMOVDQU  (SI)(AX*1), Y6
	VPXOR    Y6, Y0, Y7
	VPXOR    (R8)(AX*1), Y1, Y8
	VPXOR    (R9)(AX*1), Y2, Y9
	VPOR     Y8, Y7, Y7
	VPOR     Y9, Y7, Y7
	VPANDN   Y7, Y3, Y7
	VPCMPEQB Y5, Y7, Y7

	// A colour code starts with ESC or \u.
	VPCMPEQB (R10)(AX*1), Y12, Y8
	VPCMPEQB Y6, Y11, Y9
	VPAND    Y8, Y9, Y9
	VPCMPEQB Y6, Y10, Y8
	VPOR     Y8, Y9, Y9

	// The first byte of a character outside ASCII has its two high bits set.
	VPADDB    Y6, Y6, Y8
	VPAND     Y8, Y6, Y6
	VPOR      Y9, Y6, Y6
	VPAND     Y4, Y6, Y6
	VPOR      Y6, Y7, Y7
	VPMOVMSKB Y7, DX
	TESTL     DX, DX
	JNZ       done
	ADDQ      $const_finderStepSize, AX
	CMPQ      AX, CX
	JLE       step

done:
	VZEROUPPER
	MOVQ AX, next+32(FP)
	MOVL DX, hits+40(FP)
	RET
