#include "textflag.h"

// func addHashesAVX2(firstBlock *[32]byte, blockCount int, hashes []uint64, multipliers *[8]uint32)
TEXT ·addHashesAVX2(SB), NOSPLIT, $0-48
	MOVQ     firstBlock+0(FP), DI
	MOVQ     blockCount+8(FP), BX
	MOVQ     hashes_base+16(FP), SI
	MOVQ     hashes_len+24(FP), CX
	MOVQ     multipliers+40(FP), AX
	VMOVDQU  (AX), Y1
	VPCMPEQD Y2, Y2, Y2
	VPSRLD   $31, Y2, Y2

loop:
	MOVL         4(SI), AX
	IMULQ        BX, AX
	SHRQ         $32, AX
	SHLQ         $5, AX
	VPBROADCASTD (SI), Y0
	VPMULLD      Y1, Y0, Y0
	VPSRLD       $27, Y0, Y0
	VPSLLVD      Y0, Y2, Y0
	VPOR         (DI)(AX*1), Y0, Y0
	VMOVDQU      Y0, (DI)(AX*1)
	ADDQ         $8, SI
	DECQ         CX
	JNZ          loop
	VZEROUPPER
	RET
