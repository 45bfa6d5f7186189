version: "2"
run:
  tests: true
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  settings:
    depguard:
      rules:
        router:
          files: ["**/internal/router/**", "!**/routertest/**", "!$test"]
          deny:
            - {pkg: cirrus.example/cirrus/internal/host, desc: roles are independent}
            - {pkg: cirrus.example/cirrus/internal/controller, desc: roles are independent}
            - {pkg: cirrus.example/cirrus/internal/driver, desc: roles are independent}
            - {pkg: cirrus.example/cirrus/internal/cli, desc: roles are independent}
        host:
          files: ["**/internal/host/**", "!$test"]
          deny:
            - {pkg: cirrus.example/cirrus/internal/router, desc: roles are independent}
            - {pkg: cirrus.example/cirrus/internal/controller, desc: roles are independent}
            - {pkg: cirrus.example/cirrus/internal/cli, desc: roles are independent}
        controller:
          files: ["**/internal/controller/**", "!$test"]
          deny:
            - {pkg: cirrus.example/cirrus/internal/router, desc: roles are independent}
            - {pkg: cirrus.example/cirrus/internal/host, desc: roles are independent}
            - {pkg: cirrus.example/cirrus/internal/driver, desc: roles are independent}
            - {pkg: cirrus.example/cirrus/internal/cli, desc: roles are independent}
        shared:
          files: ["**/internal/driver/**", "**/internal/membership/**", "**/internal/cluster/**", "**/internal/transport/**", "**/internal/model/**", "**/internal/util/**", "!$test"]
          deny:
            - {pkg: cirrus.example/cirrus/internal/router, desc: shared packages import no role}
            - {pkg: cirrus.example/cirrus/internal/host, desc: shared packages import no role}
            - {pkg: cirrus.example/cirrus/internal/controller, desc: shared packages import no role}
            - {pkg: cirrus.example/cirrus/internal/cli, desc: shared packages import no role}
        leaves:
          files: ["**/internal/model/**", "**/internal/util/**", "!$test"]
          deny:
            - {pkg: cirrus.example/cirrus/internal/driver, desc: model and util are leaves}
            - {pkg: cirrus.example/cirrus/internal/membership, desc: model and util are leaves}
            - {pkg: cirrus.example/cirrus/internal/cluster, desc: model and util are leaves}
            - {pkg: cirrus.example/cirrus/internal/transport, desc: model and util are leaves}
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    paths:
      - node_modules
formatters:
  enable:
    - gofmt
    - goimports
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
