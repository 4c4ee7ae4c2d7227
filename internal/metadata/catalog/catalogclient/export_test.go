package catalogclient

import "github.com/zorvane/zorvane/internal/metadata/clusterview"

const MaxBatchSize = maxBatchSize

func (c *Client) SetPreferred(name string) { c.preferred.Store(name) }

func (c *Client) RankCatalogs() []clusterview.Node { return c.rankCatalogs() }

func (c *Client) CountBatches() int { return len(c.newestBatches) }
