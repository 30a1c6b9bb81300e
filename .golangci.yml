version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - exptostd
    - gocheckcompilerdirectives
    - gocritic
    - godox
    - intrange
    - makezero
    - mirror
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - reassign
    - revive
    - sloglint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    errorlint:
      errorf: false # %v is how an error's kind is replaced: see vault.Errorf
    gocritic:
      disabled-checks: [ifElseChain, appendAssign]
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: package-comments
        - name: range
        - name: receiver-naming
        - name: time-equal
        - name: unreachable-code
        - name: waitgroup-by-value
    depguard:
      # Imports run one way: see docs/architecture.md. Tests may reach upwards.
      rules:
        everywhere:
          deny:
            - { pkg: "C$", desc: "no cgo" }
            - { pkg: "log$", desc: "use log/slog" }
            - { pkg: "math/rand$", desc: "use math/rand/v2" }
            - { pkg: "github.com/pkg/errors", desc: "use vault.Errorf or fmt.Errorf" }
        product:
          files: ["!$test", "!**/e2e/**", "!**/internal/tools/{testnet,sim}/**", "!**/internal/**/*test/**"]
          deny:
            - { pkg: "github.com/lockvault/lockvault/internal/tools/disktest", desc: "only tests import it" }
            - { pkg: "github.com/stretchr/testify", desc: "only tests import it" }
        # Each rule keeps a layer from all but itself and the layers above it.
        tools:
          files: ["!$test", &tools "!**/{internal/tools,cmd/lockvault,cmd/lockvault-s3,e2e}/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/tools
        operator:
          files: ["!$test", *tools, &operator "!**/internal/operator/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/operator
        client:
          files: ["!$test", *tools, *operator, &client "!**/client/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/client
            - pkg: github.com/lockvault/lockvault/internal/client
        assembly:
          files: ["!$test", *tools]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/node$
        node:
          files: ["!$test", *tools, *operator, &node "!**/internal/node/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/node
        stores:
          files: ["!$test", *tools, *node, &stores "!**/internal/stores/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/stores
        log:
          files: ["!$test", *tools, *node, *stores, &log "!**/internal/log/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/log
            - pkg: github.com/cockroachdb/pebble
            - pkg: go.etcd.io/raft
        state-machines:
          files: ["**/internal/log/{catalog,packdir,rsm}/*.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/log/cell
            - pkg: github.com/cockroachdb/pebble
            - pkg: go.etcd.io/raft
        protocol:
          files: ["!$test", *tools, *operator, *client, *node, *stores, *log, &protocol "!**/internal/protocol/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/protocol
        formats:
          files: ["!$test", *tools, *operator, *client, *node, *stores, *log, *protocol, "!**/internal/formats/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/formats
  exclusions:
    generated: strict
    presets: [std-error-handling]

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/lockvault/lockvault]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
