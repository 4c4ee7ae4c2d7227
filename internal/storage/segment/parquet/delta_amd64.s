#include "go_asm.h"
#include "textflag.h"

// SUM_FOUR stores at output(DI) the running sums of the two pairs of deltas at the offsets low and high from SI, and adds their total to Y8.
#define SUM_FOUR(low, high, shuffle, shifts, output) \
	VMOVDQU     (SI)(low*1), X0;          \
	VINSERTI128 $1, (SI)(high*1), Y0, Y0; \
	VPSHUFB     shuffle, Y0, Y0;          \
	VPSRLVQ     shifts, Y0, Y0;           \
	VPAND       Y6, Y0, Y0;               \
	VPADDQ      Y7, Y0, Y0;               \
	VPSLLDQ     $8, Y0, Y1;               \
	VPADDQ      Y1, Y0, Y0;               \
	VPERMQ      $0x55, Y0, Y1;            \
	VPBLENDD    $0x0f, Y9, Y1, Y1;        \
	VPADDQ      Y1, Y0, Y0;               \
	VPERMQ      $0xff, Y0, Y1;            \
	VPADDQ      Y8, Y0, Y0;               \
	VMOVDQU     Y0, output(DI);           \
	VPADDQ      Y1, Y8, Y8

// func sumMiniblockAVX2(values *int64, source *byte, layout *groupLayout, previous, minDelta int64)
TEXT ·sumMiniblockAVX2(SB), NOSPLIT, $0-40
	MOVQ         values+0(FP), DI
	MOVQ         source+8(FP), SI
	MOVQ         layout+16(FP), AX
	VMOVDQU      groupLayout_shuffles(AX), Y2
	VMOVDQU      (groupLayout_shuffles+32)(AX), Y3
	VMOVDQU      groupLayout_shifts(AX), Y4
	VMOVDQU      (groupLayout_shifts+32)(AX), Y5
	VPBROADCASTQ groupLayout_mask(AX), Y6
	VPBROADCASTQ minDelta+32(FP), Y7
	VPBROADCASTQ previous+24(FP), Y8
	VPXOR        Y9, Y9, Y9
	MOVQ         groupLayout_pairOffsets(AX), R8
	MOVQ         (groupLayout_pairOffsets+8)(AX), R9
	MOVQ         (groupLayout_pairOffsets+16)(AX), R10
	MOVQ         (groupLayout_pairOffsets+24)(AX), R11
	MOVQ         groupLayout_width(AX), DX
	MOVQ         $(const_deltaMiniblockSize/8), CX

group:
	SUM_FOUR(R8, R9, Y2, Y4, 0)
	SUM_FOUR(R10, R11, Y3, Y5, 32)
	ADDQ DX, SI
	ADDQ $64, DI
	DECQ CX
	JNZ  group
	VZEROUPPER
	RET
