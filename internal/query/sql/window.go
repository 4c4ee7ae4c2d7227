package sql

import "strings"

// Window is the OVER clause of a call.
type Window struct {
	// Base is the lowercase name of the item of Statement.Windows that this window extends, or empty.
	Base        string
	PartitionBy []*Node
	OrderBy     []OrderItem
	// Frame is nil for the default frame.
	Frame *Frame
}

// Frame is a ROWS or RANGE clause.
type Frame struct {
	CountsRows bool
	Start, End FrameBound
}

// FrameBound is one end of a Frame.
type FrameBound struct {
	// Direction is -1 for PRECEDING, 0 for CURRENT ROW and 1 for FOLLOWING.
	Direction int
	// Distance is nil for UNBOUNDED and for CURRENT ROW.
	Distance *Node
}

func (p *parser) parseWindow() *Window {
	window, isParenthesized := &Window{}, p.accept("(")
	if keyword := p.current.keyword; !isParenthesized || p.isAtName() && keyword != "partition" && keyword != "rows" && keyword != "range" {
		if window.Base = strings.ToLower(p.parseName("a window")); !isParenthesized {
			return window
		}
	}
	if p.accept("partition") {
		p.expect("by")
		p.parseList(func() { window.PartitionBy = append(window.PartitionBy, p.parseExpression()) })
	}
	window.OrderBy = p.parseOrderBy()
	if countsRows := p.accept("rows"); countsRows || p.accept("range") {
		hasEnd := p.accept("between")
		if window.Frame = (&Frame{CountsRows: countsRows, Start: p.parseFrameBound()}); hasEnd {
			p.expect("and")
			window.Frame.End = p.parseFrameBound()
		}
	}
	p.expect(")")
	return window
}

func (p *parser) parseFrameBound() (bound FrameBound) {
	if p.accept("current") {
		p.expect("row")
		return bound
	}
	if !p.accept("unbounded") {
		bound.Distance = p.parseOperators(precedenceSum)
	}
	if bound.Direction = 1; !p.accept("following") {
		p.expect("preceding")
		bound.Direction = -1
	}
	return bound
}

func (p *parser) parseNamedWindows() map[string]*Window {
	windows := map[string]*Window{}
	p.parseList(func() {
		name := strings.ToLower(p.parseName("a window name"))
		p.expect("as")
		windows[name] = p.parseWindow()
	})
	return windows
}
