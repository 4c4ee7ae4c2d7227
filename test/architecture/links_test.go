package architecture_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	fencedCodePattern = regexp.MustCompile("(?ms)^```.*?^```")
	inlineCodePattern = regexp.MustCompile("`[^`\n]*`")
	// relativeLinkPattern captures the path and the anchor of a link without a scheme.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^():#\s]*)(?:#([^()\s]*))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// readMarkdown returns the text of a file without its fenced code blocks.
func readMarkdown(t *testing.T, path string) string {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return fencedCodePattern.ReplaceAllString(string(contents), "")
}

// listAnchors returns the anchors that GitHub gives the headings in text.
func listAnchors(text string) (anchors []string) {
	repeatCounts := map[string]int{}
	for _, heading := range headingPattern.FindAllStringSubmatch(text, -1) {
		anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
		if repeatCounts[anchor]++; repeatCounts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, repeatCounts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

func checkLinks(t *testing.T, path string) {
	for _, link := range relativeLinkPattern.FindAllStringSubmatch(inlineCodePattern.ReplaceAllString(readMarkdown(t, path), ""), -1) {
		target, anchor := path, link[2]
		if link[1] != "" {
			target = filepath.Join(filepath.Dir(path), link[1])
		}
		if _, err := os.Stat(target); err != nil {
			t.Errorf("%s: the target of %s does not exist", path, link[0])
		} else if anchor != "" && filepath.Ext(target) == ".md" && !slices.Contains(listAnchors(readMarkdown(t, target)), anchor) {
			t.Errorf("%s: the anchor of %s does not exist", path, link[0])
		}
	}
}

func TestMarkdownLinksResolve(t *testing.T) {
	paths, err := filepath.Glob("../../*.md")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	// The other directories of a checkout can hold installed tools and data.
	for _, directory := range []string{"cmd", "deploy", "docs", "internal", "journal", "test", "web"} {
		require.NoError(t, filepath.WalkDir(filepath.Join("../..", directory), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && (entry.Name() == "node_modules" || entry.Name() == "testdata") {
				return filepath.SkipDir
			}
			if filepath.Ext(path) == ".md" {
				paths = append(paths, path)
			}
			return err
		}))
	}
	for _, path := range paths {
		checkLinks(t, path)
	}
}
