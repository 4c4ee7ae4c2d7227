package maintenance_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestScrubReportsCorruptionWithOneEndpoint(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Objects, c.Backends = objstoretest.NewStore(1)
	c.Config.ScrubInterval = 10 * time.Second
	c.StartCatalog()
	c.StartCompactor()
	c.Commit(c.NewFile(first, 1))
	require.NoError(t, c.Catalog.Compact(t.Context()))
	file := c.ListFiles(first)[0]
	c.Backends[0].FlipBit(file.Object, file.Offset)
	c.WaitForProblems("files_corrupt")
	c.Backends[0].FlipBit(file.Object, file.Offset)
	c.WaitForProblems()

	require.NoError(t, c.Backends[0].Put(t.Context(), file.Object, bytes.NewReader(nil), 0, 0))
	c.WaitUntil("the truncated object is recorded", func() bool {
		record, err := c.Metastore.GetRecord(t.Context(), "corrupt-objects")
		return err == nil && string(record.Value) == file.Object
	})
}

func TestScrubReportsAnUnreadableOnlyCopy(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Objects, c.Backends = objstoretest.NewStore(1)
	c.Config.ScrubInterval = 10 * time.Second
	c.StartCatalog()
	c.StartCompactor()
	c.Commit(c.NewFile(first, 1))
	require.NoError(t, c.Catalog.Compact(t.Context()))
	unreadable := c.ListFiles(first)[0].Object
	c.Backends[0].SetHook(func(_ context.Context, operation objstoretest.Operation, name string) error {
		if operation == objstoretest.Get && name == unreadable {
			return errors.New("input/output error")
		}
		return nil
	})
	c.WaitUntil("the unreadable object is recorded", func() bool {
		record, err := c.Metastore.GetRecord(t.Context(), "corrupt-objects")
		return err == nil && string(record.Value) == unreadable
	})
}

func TestReportOfAnUnreadableObjectEndsBeforeTheNextScrubRound(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	c.Objects, c.Backends = objstoretest.NewStore(1)
	stop := c.StartCatalog()
	c.StartCompactor()
	c.Commit(c.NewFile(first, 1))
	require.NoError(t, c.Catalog.Compact(t.Context()))
	stop()
	c.Backends[0].SetHook(func(_ context.Context, operation objstoretest.Operation, _ string) error {
		if operation == objstoretest.Get {
			return errors.New("internal error")
		}
		return nil
	})
	c.Config.ScrubInterval = 168 * time.Hour
	c.StartCatalog()
	c.WaitForProblems("files_corrupt")
	c.Backends[0].SetHook(nil)
	c.WaitForProblems()
}
