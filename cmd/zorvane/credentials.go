//go:build unix

package main

import (
	"fmt"
)

type credentialsCommand struct {
	clusterSecretFlag
	Kind string `arg:"" enum:"metrics-token,ca" help:"metrics-token, which allows only GET /metrics, or ca, the certificate that internal listeners are verified against."`
}

func (c *credentialsCommand) Run() error {
	credentials, err := c.NewCredentials()
	if err != nil {
		return err
	}
	if c.Kind == "ca" {
		_, err = fmt.Printf("%s", credentials.AuthorityPEM)
	} else {
		_, err = fmt.Println(credentials.GetMetricsToken())
	}
	return err
}
