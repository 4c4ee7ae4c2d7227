package main

// serverCommands is empty: a Windows binary is only a client of the API.
type serverCommands struct{}
