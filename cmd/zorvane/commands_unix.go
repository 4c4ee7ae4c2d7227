//go:build unix

package main

// serverCommands lists the subcommands that need a Unix system.
type serverCommands struct {
	Gateway      gatewayCommand      `cmd:"" group:"Roles" help:"Run a gateway, which serves the public API."`
	Metastore    metastoreCommand    `cmd:"" group:"Roles" help:"Run a member of the metadata store."`
	Queue        queueCommand        `cmd:"" group:"Roles" help:"Run a queue node, which replicates acknowledged requests until they are committed."`
	Catalog      catalogCommand      `cmd:"" group:"Roles" help:"Run a catalog, which lists files and may be elected controller."`
	Compactor    compactorCommand    `cmd:"" group:"Roles" help:"Run a compactor, which merges files."`
	QueryWorker  queryWorkerCommand  `cmd:"" group:"Roles" help:"Run a query worker, which coordinates queries and scans files."`
	ObjectStore  objectStoreCommand  `cmd:"" group:"Roles" help:"Run an S3 server over a local directory."`
	Writer       writerCommand       `cmd:"" group:"Roles" help:"Run a writer, which turns queue records into Parquet files."`
	Deduplicator deduplicatorCommand `cmd:"" group:"Roles" help:"Run a deduplicator, which picks one copy of each request."`

	Dev            devCommand            `cmd:"" group:"Tools" help:"Run a whole cluster on this machine."`
	Bench          benchCommand          `cmd:"" group:"Tools" help:"Load a cluster, check every answer, and report speed and CPU."`
	MetastoreAdmin metastoreAdminCommand `cmd:"" group:"Tools" help:"Manage the members and backups of the metadata store."`
	Verify         verifyCommand         `cmd:"" group:"Tools" help:"Check the metadata against the stored objects, and look for leaked objects."`
	Credentials    credentialsCommand    `cmd:"" group:"Tools" help:"Print what Prometheus needs to scrape the nodes."`
}
