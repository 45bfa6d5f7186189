# 777: The release archive's Go examples did not build

The `edge` tester unpacked an archive and got `go.mod file not found`. The `.proto` files to which the API's manual refers were missing too.

The examples belong to the root module, which `scripts/release` did not copy. It now puts `go.mod` and `go.sum` into `examples/`, and adds the public `.proto` files. A module per example would need its own updates and CI steps.

Test: `TestInstalledProgramRunsOutsideTheCheckout`.

Cost: none.
