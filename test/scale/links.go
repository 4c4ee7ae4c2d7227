package main

import (
	"context"
	"fmt"
	"path"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tools/directload"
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
	clusterFlags
	Name            string `required:"" help:"Name of the object store's endpoint."`
	BucketDirectory string `required:"" type:"existingdir" help:"Directory of its bucket."`
}

func (c *linkObjectsCommand) Run(ctx context.Context) error {
	_, store, err := c.connect()
	if err != nil {
		return err
	}
	defer store.Close()
	entries, err := store.ScanEntries(ctx)
	if err != nil {
		return err
	}
	var packs []*packmeta.Pack
	for entry := range entries.ScannedEntries {
		packs = append(packs, entry.Pack)
	}
	return directload.LinkObjects(packs, c.Name, c.BucketDirectory)
}
