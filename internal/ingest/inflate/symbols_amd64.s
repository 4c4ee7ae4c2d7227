#include "go_asm.h"
#include "textflag.h"

// The loop is that of decodeSymbols, with the same budget of bits per refill.
//
// Invariants that keep every access in bounds:
//  1. An iteration starts only if INPUT <= LAST_INPUT, and loads 8 bytes there.
//  2. It starts only if OUTPUT <= LAST_OUTPUT, and stores under maxMatchLength + copyBlockSize bytes, which OutputSlack covers.
//  3. A match is copied only if its source is at or after WINDOW.
//  4. Every index of a table is masked to tableSize or less.
#define BUFFER AX
#define COUNT BX // Only its low 6 bits are valid.
#define ENTRY CX // An entry as one word, whose low byte is bitCount.
#define INPUT SI
#define OUTPUT DI
#define TABLES R8
#define LAST_INPUT R9
#define LAST_OUTPUT R10
#define WINDOW R11
#define LENGTH R12
#define SOURCE R13
#define REST R14 // BUFFER without a match's length, until its distance is known to be valid.
#define DISTANCE_ENTRY R15

#define KIND(kind) $(kind<<(8*entry_kind))

#define REFILL \
	SHLXQ COUNT, (INPUT), DX; \
	ORQ   DX, BUFFER;         \
	MOVL  COUNT, DX;          \
	NOTL  DX;                 \
	SHRL  $3, DX;             \
	ANDL  $7, DX;             \
	ADDQ  DX, INPUT;          \
	ORL   $56, COUNT

#define LOAD_ENTRY \
	MOVL BUFFER, DX;                           \
	ANDL $((1<<const_literalIndexBits)-1), DX; \
	MOVQ codes_literals(TABLES)(DX*8), ENTRY

#define STORE_LITERAL \
	SHRXQ ENTRY, BUFFER, BUFFER;       \
	SUBL  ENTRY, COUNT;                \
	RORXQ $(8*entry_value), ENTRY, DX; \
	MOVB  DX, (OUTPUT);                \
	INCQ  OUTPUT;                      \
	LOAD_ENTRY

// DECODE_VALUE is entry.decodeValue for a length or a distance.
#define DECODE_VALUE(entry, buffer, result) \
	BZHIQ   entry, buffer, result;            \
	RORXQ   $(8*entry_codeLength), entry, DX; \
	SHRXQ   DX, result, result;               \
	RORXQ   $(8*entry_value), entry, DX;      \
	MOVWLZX DX, DX;                           \
	ADDQ    DX, result

// LOAD_SUBTABLE_ENTRY replaces an entry of kindSubtable. It overwrites SOURCE.
#define LOAD_SUBTABLE_ENTRY(entry, buffer, table) \
	RORXQ $(8*entry_codeLength), entry, DX; \
	SHRXQ DX, buffer, SOURCE;               \
	RORXQ $(8*entry_extraMask), entry, DX;  \
	ANDL  DX, SOURCE;                       \
	SHRQ  $(8*entry_value), entry;          \
	ADDL  entry, SOURCE;                    \
	ANDL  $(const_tableSize-1), SOURCE;     \
	MOVQ  table(TABLES)(SOURCE*8), entry

// func decodeSymbolsAVX2(c *codes, r *bitReader, window []byte, size int) int
TEXT ·decodeSymbolsAVX2(SB), NOSPLIT, $0-56
	MOVQ c+0(FP), TABLES
	MOVQ r+8(FP), DX
	MOVQ bitReader_buffer(DX), BUFFER
	MOVQ bitReader_count(DX), COUNT
	MOVQ bitReader_input(DX), INPUT
	MOVQ (bitReader_input+8)(DX), LAST_INPUT
	LEAQ -8(INPUT)(LAST_INPUT*1), LAST_INPUT
	ADDQ bitReader_position(DX), INPUT
	MOVQ window_base+16(FP), WINDOW
	MOVQ window_len+24(FP), LAST_OUTPUT
	LEAQ (-const_OutputSlack)(WINDOW)(LAST_OUTPUT*1), LAST_OUTPUT
	MOVQ size+40(FP), OUTPUT
	ADDQ WINDOW, OUTPUT
	REFILL
	LOAD_ENTRY
	PCALIGN $32

loop:
	CMPQ INPUT, LAST_INPUT
	JHI  done
	CMPQ OUTPUT, LAST_OUTPUT
	JHI  done
	REFILL
	TESTL KIND(const_kindLiteral), ENTRY
	JZ    notLiteral

literal:
	STORE_LITERAL
	TESTL KIND(const_kindLiteral), ENTRY
	JZ    loop
	STORE_LITERAL
	TESTL KIND(const_kindLiteral), ENTRY
	JZ    loop
	STORE_LITERAL
	TESTL KIND(const_kindLiteral), ENTRY
	JZ    loop
	STORE_LITERAL
	JMP   loop

notLiteral:
	TESTL KIND((const_kindSubtable|const_kindEndOfBlock|const_kindInvalid)), ENTRY
	JNZ   rareLiteralEntry
	SHRXQ ENTRY, BUFFER, REST
	MOVL  REST, DX
	ANDL  $((1<<const_distanceIndexBits)-1), DX
	MOVQ  codes_distances(TABLES)(DX*8), DISTANCE_ENTRY
	DECODE_VALUE(ENTRY, BUFFER, LENGTH)
	TESTL KIND((const_kindSubtable|const_kindInvalid)), DISTANCE_ENTRY
	JNZ   rareDistanceEntry

distance:
	DECODE_VALUE(DISTANCE_ENTRY, REST, SOURCE)
	NEGQ  SOURCE
	LEAQ  (OUTPUT)(SOURCE*1), DX
	CMPQ  DX, WINDOW
	JLT   done
	SHRXQ DISTANCE_ENTRY, REST, BUFFER
	SUBL  ENTRY, COUNT
	SUBL  DISTANCE_ENTRY, COUNT
	LOAD_ENTRY

	// From here SOURCE is relative to OUTPUT, and LENGTH is the end of the match.
	ADDQ OUTPUT, LENGTH
	CMPQ SOURCE, $-32
	JGT  doublePattern

copyBlock:
	VMOVDQU (OUTPUT)(SOURCE*1), Y0
	VMOVDQU Y0, (OUTPUT)
	VMOVDQU 32(OUTPUT)(SOURCE*1), Y0
	VMOVDQU Y0, 32(OUTPUT)
	ADDQ    $const_copyBlockSize, OUTPUT
	CMPQ    OUTPUT, LENGTH
	JCS     copyBlock
	MOVQ    LENGTH, OUTPUT
	JMP     loop

// A short pattern is doubled until copies of 32 bytes do not overlap their source.
doublePattern:
	VMOVDQU (OUTPUT)(SOURCE*1), Y0
	VMOVDQU Y0, (OUTPUT)
	SUBQ    SOURCE, OUTPUT
	ADDQ    SOURCE, SOURCE
	CMPQ    OUTPUT, LENGTH
	JCC     patternDone
	CMPQ    SOURCE, $-32
	JGT     doublePattern
	JMP     copyBlock

patternDone:
	MOVQ LENGTH, OUTPUT
	JMP  loop

rareLiteralEntry:
	TESTL KIND(const_kindSubtable), ENTRY
	JZ    done
	LOAD_SUBTABLE_ENTRY(ENTRY, BUFFER, codes_literals)
	TESTL KIND(const_kindLiteral), ENTRY
	JNZ   literal
	JMP   notLiteral

rareDistanceEntry:
	TESTL KIND(const_kindSubtable), DISTANCE_ENTRY
	JZ    done
	LOAD_SUBTABLE_ENTRY(DISTANCE_ENTRY, REST, codes_distances)
	TESTL KIND((const_kindSubtable|const_kindInvalid)), DISTANCE_ENTRY
	JZ    distance

done:
	VZEROUPPER
	MOVQ r+8(FP), DX
	MOVQ BUFFER, bitReader_buffer(DX)
	ANDL $63, COUNT
	MOVQ COUNT, bitReader_count(DX)
	SUBQ bitReader_input(DX), INPUT
	MOVQ INPUT, bitReader_position(DX)
	SUBQ WINDOW, OUTPUT
	MOVQ OUTPUT, ret+48(FP)
	RET
