package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
)

func TestTaskIsAProblemWhileItKeepsFailing(t *testing.T) {
	c, _, _ := storagetest.StartWithTwoTenants(t)
	_, err := c.Objects.Put(t.Context(), metaapi.OwnerPrefix+"other", nil)
	require.NoError(t, err)
	c.StartCatalog()
	c.WaitForProblems("task_failing")
	require.NoError(t, c.Objects.Delete(t.Context(), metaapi.OwnerPrefix+"other"))
	c.WaitForProblems()
}
