package main

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// appendLinks appends linkCount packs for each of packs. Their objects are those that link-objects creates.
func appendLinks(packs []*packmeta.Pack, linkCount uint8) []*packmeta.Pack {
	for _, pack := range packs {
		for index := range linkCount {
			link := *pack
			link.Object = packmeta.PackObjectPrefix + formatLinkName(path.Base(pack.Object), index)
			packs = append(packs, &link)
		}
	}
	return packs
}

// formatLinkName keeps the lease and 32 random bits of name.
func formatLinkName(name string, index uint8) string { return fmt.Sprintf("%08x%s", index, name[8:]) }

type linkObjectsCommand struct {
	BucketDirectory string `required:"" type:"existingdir" help:"Directory of an object store's bucket, which has only the objects of load-files."`
	Links           uint8  `required:"" help:"The value that load-files had."`
}

func (c *linkObjectsCommand) Run() error {
	paths, err := filepath.Glob(filepath.Join(c.BucketDirectory, packmeta.PackObjectPrefix, "*"))
	for _, original := range paths {
		for index := range c.Links {
			err = errors.Join(err, os.Link(original, filepath.Join(filepath.Dir(original), formatLinkName(filepath.Base(original), index))))
		}
	}
	return err
}
