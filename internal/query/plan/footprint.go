package plan

import "unsafe"

// These bound the memory of a plan from above, to within a small factor.
const (
	// expressionBytes covers an Expression, the pointer to it, and its entry in a kernel's set of constants.
	expressionBytes = int64(unsafe.Sizeof(Expression{})) + 96
	// textCopyCount covers a constant, and its copies in the parameters and the finder of a kernel.
	textCopyCount = 3
	// kernelBytes covers a kernel and its closures. Its tables grow with the time that they take to build.
	kernelBytes, preparationNanosecondsPerByte = 512, 2
)

// Footprint is the estimated memory of all plans of one statement, which share it.
type Footprint struct{ ByteCount int64 }

// addPlan adds p and its warning scans to f, and makes f their Footprint.
func (f *Footprint) addPlan(p *Plan) {
	p.Footprint = f
	p.WalkExpressions(func(e *Expression) {
		if f.ByteCount += expressionBytes + int64(len(e.Name)+textCopyCount*len(e.Constant.Text)); e.Kernel != nil {
			f.ByteCount += kernelBytes + int64(e.Kernel.PreparationCost/preparationNanosecondsPerByte)
		}
	})
	for _, scan := range p.WarningScans {
		f.addPlan(scan.Plan)
	}
}
