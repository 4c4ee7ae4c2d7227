package sql

// CheckParentheses returns an *Error at the first ")" of fragment that has no "(" before it, or at an invalid token. A fragment that
// passes cannot close a parenthesis of the statement around it.
func CheckParentheses(fragment string) (err error) {
	defer RecoverError(&err)
	l, depth := lexer{source: fragment}, 0
	for next := l.readToken(); next.kind != tokenEnd; next = l.readToken() {
		switch next.keyword {
		case "(":
			depth++
		case ")":
			if depth--; depth < 0 {
				return Errorf(next.start, `found ")" without an opening parenthesis`)
			}
		}
	}
	return nil
}
