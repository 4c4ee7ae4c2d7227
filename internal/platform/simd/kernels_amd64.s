#include "textflag.h"

// In each kernel AX is the index of the current vector, and CX the number of elements that it handles.

// COUNT_ELEMENTS rounds the length in CX down to whole vectors, or to 0 without AVX2. It sets the zero flag if the result is 0.
#define COUNT_ELEMENTS(vectorLength) \
	MOVBQZX ·usesAVX2(SB), DX; \
	NEGQ    DX;                \
	XORL    AX, AX;            \
	ANDQ    DX, CX;            \
	ANDQ    $-vectorLength, CX

#define BROADCAST_WORD(value, half, vector) \
	MOVL         value, DX; \
	VMOVD        DX, half;  \
	VPBROADCASTD half, vector

#define REPEAT(vectorLength, label) \
	ADDQ $vectorLength, AX; \
	CMPQ AX, CX;            \
	JLT  label

// laneIndexes has the bytes 0 to 7 after four zeros, so that a load at an earlier offset shifts the lanes up and repeats the first.
DATA laneIndexes<>+0(SB)/4, $0
DATA laneIndexes<>+4(SB)/8, $0x0706050403020100
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $12

DATA hexDigits<>+0(SB)/8, $"01234567"
DATA hexDigits<>+8(SB)/8, $"89abcdef"
GLOBL hexDigits<>(SB), RODATA|NOPTR, $16

// func fillVectors(values []uint32, first, step uint32) (count int)
TEXT ·fillVectors(SB), NOSPLIT, $0-40
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	COUNT_ELEMENTS(8)
	MOVQ CX, count+32(FP)
	JZ   done
	BROADCAST_WORD(first+24(FP), X0, Y0)
	BROADCAST_WORD(step+28(FP), X1, Y1)
	VPMOVZXBD laneIndexes<>+4(SB), Y2
	VPMULLD   Y1, Y2, Y2
	VPADDD    Y2, Y0, Y0
	VPSLLD    $3, Y1, Y1

loop:
	VMOVDQU Y0, (DI)(AX*4)
	VPADDD  Y1, Y0, Y0
	REPEAT(8, loop)
	VZEROUPPER

done:
	RET

// func addOffsetVectors(destination, source []uint32, offset uint32) (count int)
TEXT ·addOffsetVectors(SB), NOSPLIT, $0-64
	MOVQ destination_base+0(FP), DI
	MOVQ source_base+24(FP), SI
	MOVQ source_len+32(FP), CX
	COUNT_ELEMENTS(8)
	MOVQ CX, count+56(FP)
	JZ   done
	BROADCAST_WORD(offset+48(FP), X1, Y1)

loop:
	VPADDD  (SI)(AX*4), Y1, Y0
	VMOVDQU Y0, (DI)(AX*4)
	REPEAT(8, loop)
	VZEROUPPER

done:
	RET

// func widenVectors(destination []uint32, source []byte) (count int)
TEXT ·widenVectors(SB), NOSPLIT, $0-56
	MOVQ destination_base+0(FP), DI
	MOVQ source_base+24(FP), SI
	MOVQ source_len+32(FP), CX
	COUNT_ELEMENTS(8)
	MOVQ CX, count+48(FP)
	JZ   done

loop:
	VPMOVZXBD (SI)(AX*1), Y0
	VMOVDQU   Y0, (DI)(AX*4)
	REPEAT(8, loop)
	VZEROUPPER

done:
	RET

// func findMaximumVectors(values []uint32) (count int, maximum uint32)
TEXT ·findMaximumVectors(SB), NOSPLIT, $0-36
	MOVQ  values_base+0(FP), SI
	MOVQ  values_len+8(FP), CX
	COUNT_ELEMENTS(8)
	MOVQ  CX, count+24(FP)
	MOVL  $0, maximum+32(FP)
	JZ    done
	VPXOR Y0, Y0, Y0

loop:
	VPMAXUD (SI)(AX*4), Y0, Y0
	REPEAT(8, loop)
	VEXTRACTI128 $1, Y0, X1
	VPMAXUD      X1, X0, X0
	VPSHUFD      $0x4e, X0, X1
	VPMAXUD      X1, X0, X0
	VPSHUFD      $0xb1, X0, X1
	VPMAXUD      X1, X0, X0
	VMOVD        X0, DX
	MOVL         DX, maximum+32(FP)
	VZEROUPPER

done:
	RET

// func translateVectors(destination, indexes []uint32, table *[8]uint32) (count int)
TEXT ·translateVectors(SB), NOSPLIT, $0-64
	MOVQ    destination_base+0(FP), DI
	MOVQ    indexes_base+24(FP), SI
	MOVQ    indexes_len+32(FP), CX
	COUNT_ELEMENTS(8)
	MOVQ    CX, count+56(FP)
	JZ      done
	MOVQ    table+48(FP), DX
	VMOVDQU (DX), Y1

loop:
	VMOVDQU (SI)(AX*4), Y0
	VPERMD  Y1, Y0, Y0
	VMOVDQU Y0, (DI)(AX*4)
	REPEAT(8, loop)
	VZEROUPPER

done:
	RET

// func scanCodeVectors(codes []uint32) (count int, next uint32, hasGap bool)
TEXT ·scanCodeVectors(SB), NOSPLIT, $0-37
	MOVQ      codes_base+0(FP), SI
	MOVQ      codes_len+8(FP), CX
	COUNT_ELEMENTS(8)
	MOVQ      CX, count+24(FP)
	MOVL      $0, next+32(FP)
	MOVB      $0, hasGap+36(FP)
	JZ        done
	VPMOVZXBD laneIndexes<>+3(SB), Y4
	VPMOVZXBD laneIndexes<>+2(SB), Y5
	VPMOVZXBD laneIndexes<>+0(SB), Y6
	VPCMPEQD  Y7, Y7, Y7              // -1 in each lane, which is lane 7 as an index
	VPXOR     Y8, Y8, Y8              // next
	VPXOR     Y9, Y9, Y9              // hasGap

loop:
	VMOVDQU  (SI)(AX*4), Y0
	VPSUBD   Y7, Y0, Y1
	VPERMD   Y1, Y4, Y2
	VPMAXUD  Y2, Y1, Y1
	VPERMD   Y1, Y5, Y2
	VPMAXUD  Y2, Y1, Y1
	VPERMD   Y1, Y6, Y2
	VPMAXUD  Y2, Y1, Y1     // the running maximum of code + 1 in this vector
	VPERMD   Y1, Y4, Y2
	VPBLENDD $1, Y8, Y2, Y2
	VPMAXUD  Y8, Y2, Y2     // next before each code
	VPCMPGTD Y2, Y0, Y2
	VPOR     Y2, Y9, Y9
	VPERMD   Y1, Y7, Y1
	VPMAXUD  Y1, Y8, Y8
	REPEAT(8, loop)
	VMOVD    X8, DX
	MOVL     DX, next+32(FP)
	VPTEST   Y9, Y9
	SETNE    hasGap+36(FP)
	VZEROUPPER

done:
	RET

// func listSetBitVectors(positions []uint32, bitmap []byte, first uint32, table *[256][8]uint32) (count, positionCount int)
TEXT ·listSetBitVectors(SB), NOSPLIT, $0-80
	MOVQ positions_base+0(FP), DI
	MOVQ bitmap_base+24(FP), SI
	MOVQ bitmap_len+32(FP), CX
	MOVQ table+56(FP), R8
	XORL R9, R9
	COUNT_ELEMENTS(1)
	MOVQ CX, count+64(FP)
	JZ   done
	BROADCAST_WORD(first+48(FP), X1, Y1)
	BROADCAST_WORD($8, X2, Y2)

loop:
	MOVBLZX (SI)(AX*1), DX
	SHLL    $5, DX
	VPADDD  (R8)(DX*1), Y1, Y0
	VMOVDQU Y0, (DI)(R9*4)
	POPCNTL DX, DX
	ADDQ    DX, R9
	VPADDD  Y2, Y1, Y1
	REPEAT(1, loop)
	VZEROUPPER

done:
	MOVQ R9, positionCount+72(FP)
	RET

// func skipEqualVectors(values []uint32, value uint32) (count int)
TEXT ·skipEqualVectors(SB), NOSPLIT, $0-40
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), CX
	COUNT_ELEMENTS(8)
	JZ   done
	BROADCAST_WORD(value+24(FP), X1, Y1)

loop:
	VPXOR  (SI)(AX*4), Y1, Y0
	VPTEST Y0, Y0
	JNZ    stop
	REPEAT(8, loop)

stop:
	VZEROUPPER

done:
	MOVQ AX, count+32(FP)
	RET

// func listBelowVectors(indexes, values []uint32, limit uint32, table *[256][8]uint32) (count, indexCount int)
TEXT ·listBelowVectors(SB), NOSPLIT, $0-80
	MOVQ  indexes_base+0(FP), DI
	MOVQ  values_base+24(FP), SI
	MOVQ  values_len+32(FP), CX
	MOVQ  table+56(FP), R8
	XORL  R9, R9
	COUNT_ELEMENTS(8)
	MOVQ  CX, count+64(FP)
	JZ    done
	BROADCAST_WORD(limit+48(FP), X3, Y3)
	BROADCAST_WORD($8, X2, Y2)
	VPXOR Y1, Y1, Y1

loop:
	VPCMPGTD  (SI)(AX*4), Y3, Y0
	VMOVMSKPS Y0, DX
	SHLL      $5, DX
	VPADDD    (R8)(DX*1), Y1, Y0
	VMOVDQU   Y0, (DI)(R9*4)
	POPCNTL   DX, DX
	ADDQ      DX, R9
	VPADDD    Y2, Y1, Y1
	REPEAT(8, loop)
	VZEROUPPER

done:
	MOVQ R9, indexCount+72(FP)
	RET

// func encodeHexVectors(destination, source []byte) (count int)
TEXT ·encodeHexVectors(SB), NOSPLIT, $0-56
	MOVQ destination_base+0(FP), DI
	MOVQ source_base+24(FP), SI
	MOVQ source_len+32(FP), CX
	COUNT_ELEMENTS(16)
	MOVQ CX, count+48(FP)
	JZ   done
	VBROADCASTI128 hexDigits<>(SB), Y2
	BROADCAST_WORD($0x0f0f0f0f, X3, Y3)

loop:
	VPMOVZXBW (SI)(AX*1), Y0
	VPSRLW    $4, Y0, Y1
	VPSLLW    $8, Y0, Y0
	VPOR      Y1, Y0, Y0
	VPAND     Y3, Y0, Y0
	VPSHUFB   Y0, Y2, Y0
	VMOVDQU   Y0, (DI)(AX*2)
	REPEAT(16, loop)
	VZEROUPPER

done:
	RET

// func decodeHexVectors(destination, text []byte) (count int)
TEXT ·decodeHexVectors(SB), NOSPLIT, $0-56
	MOVQ destination_base+0(FP), DI
	MOVQ text_base+24(FP), SI
	MOVQ text_len+32(FP), CX
	COUNT_ELEMENTS(32)
	JZ   done
	VBROADCASTI128 hexDigits<>(SB), Y2
	BROADCAST_WORD($0x0f0f0f0f, X3, Y3)
	BROADCAST_WORD($0x39393939, X4, Y4)
	BROADCAST_WORD($0x09090909, X5, Y5)
	BROADCAST_WORD($0x01100110, X6, Y6)

loop:
	// A letter's low four bits are its value less 9. A character is valid if its value encodes to it.
	VMOVDQU      (SI)(AX*1), Y0
	VPCMPGTB     Y4, Y0, Y1
	VPAND        Y5, Y1, Y1
	VPADDB       Y0, Y1, Y1
	VPAND        Y3, Y1, Y1
	VPSHUFB      Y1, Y2, Y7
	VPXOR        Y7, Y0, Y0
	VPTEST       Y0, Y0
	JNZ          stop
	VPMADDUBSW   Y6, Y1, Y1
	VEXTRACTI128 $1, Y1, X0
	VPACKUSWB    X0, X1, X1
	VMOVDQU      X1, (DI)
	ADDQ         $16, DI
	REPEAT(32, loop)

stop:
	VZEROUPPER

done:
	MOVQ AX, count+48(FP)
	RET
