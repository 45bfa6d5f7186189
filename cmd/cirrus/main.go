// Command cirrus is the client, the local cluster and every node role of the Cirrus platform.
package main

import (
	"os"

	"cirrus.example/cirrus/internal/cli"
)

func main() {
	os.Exit(cli.Execute())
}
