package pattern

// Index finds the patterns that a line matches. It is a trie of tokens, and safe for concurrent reads.
type Index struct {
	root     indexNode
	patterns []string
}

type indexNode struct {
	// Most nodes have one child, which needs no map.
	firstToken    string
	firstChild    *indexNode
	otherChildren map[string]*indexNode
	// ids lists the patterns that end here.
	ids []int
}

// NewIndex returns the index of patterns.
func NewIndex(patterns []string) *Index {
	index := &Index{patterns: patterns}
	for id, text := range patterns {
		index.root.addPattern(splitTokens(text, false), id)
	}
	return index
}

func (n *indexNode) getChild(token string) *indexNode {
	if token == n.firstToken {
		return n.firstChild
	}
	return n.otherChildren[token]
}

func (n *indexNode) addPattern(tokens []string, id int) {
	for _, token := range tokens {
		switch {
		case n.getChild(token) != nil:
		case n.firstChild == nil:
			n.firstToken, n.firstChild = token, &indexNode{}
		case n.otherChildren == nil:
			n.otherChildren = map[string]*indexNode{token: {}}
		default:
			n.otherChildren[token] = &indexNode{}
		}
		n = n.getChild(token)
	}
	n.ids = append(n.ids, id)
}

// FindUniqueMatch returns the pattern that maskedLine, a result of Mask, matches, unless there is none or there are several.
// It passes its estimated duration in nanoseconds to charge.
func (x *Index) FindUniqueMatch(maskedLine string, charge func(nanoseconds int)) (match string, isUnique bool) {
	id, matchCount := x.root.countMatches(maskedLine, charge)
	if matchCount != 1 {
		return "", false
	}
	return x.patterns[id], true
}

// countMatches also returns the ID of one of the matches.
func (n *indexNode) countMatches(rest string, charge func(nanoseconds int)) (id, matchCount int) {
	if charge(40); rest == "" && len(n.ids) > 0 {
		return n.ids[0], len(n.ids)
	} else if rest == "" {
		return 0, 0
	}
	for token, rest := cutToken(rest, true); token != ""; token = getParent(token) {
		if child := n.getChild(token); child != nil {
			if childID, childCount := child.countMatches(rest, charge); childCount > 0 {
				id, matchCount = childID, matchCount+childCount
			}
		}
	}
	return id, matchCount
}

// visitOverlaps calls visit for each pattern that has a line in common with the pattern tokens.
func (n *indexNode) visitOverlaps(tokens []string, visit func(id int)) {
	if len(tokens) == 0 {
		for _, id := range n.ids {
			visit(id)
		}
		return
	}
	for token := tokens[0]; token != ""; token = getParent(token) {
		if child := n.getChild(token); child != nil {
			child.visitOverlaps(tokens[1:], visit)
		}
	}
	if tokens[0] != Wildcard && tokens[0] != numberWildcard {
		return
	}
	visitNarrower := func(token string, child *indexNode) {
		if token != tokens[0] && includesToken(tokens[0], token) {
			child.visitOverlaps(tokens[1:], visit)
		}
	}
	visitNarrower(n.firstToken, n.firstChild)
	for token, child := range n.otherChildren {
		visitNarrower(token, child)
	}
}
