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
          files: ["!$test", "!**/e2e/**", "!**/internal/testnet/**", "!**/internal/sim/**", "!**/internal/*test/**", "!**/internal/*/*test/**"]
          deny:
            - { pkg: "github.com/lockvault/lockvault/internal/disktest", desc: "only tests import it" }
            - { pkg: "github.com/lockvault/lockvault/internal/testnet", desc: "only tests import it" }
            - { pkg: "github.com/stretchr/testify", desc: "only tests import it" }
        # A layer's packages may be imported only from itself and from the layers that it lists.
        # A package in no layer is at the bottom, beside vault.
        tools:
          files: ["!$test", &tools "!**/{internal/{bench,dashboard,demo,dev,disktest,install,report,sim,testnet},cmd/lockvault,e2e}/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/bench
            - pkg: github.com/lockvault/lockvault/internal/dashboard
            - pkg: github.com/lockvault/lockvault/internal/demo
            - pkg: github.com/lockvault/lockvault/internal/dev$
            - pkg: github.com/lockvault/lockvault/internal/install
            - pkg: github.com/lockvault/lockvault/internal/report
            - pkg: github.com/lockvault/lockvault/internal/sim
            - pkg: github.com/lockvault/lockvault/internal/testnet
        client:
          files: ["!$test", *tools, &client "!**/{client,backup,restore,snapshot,source,fetch,remote,cache}/*.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/client
            - pkg: github.com/lockvault/lockvault/internal/backup
            - pkg: github.com/lockvault/lockvault/internal/restore
            - pkg: github.com/lockvault/lockvault/internal/snapshot
            - pkg: github.com/lockvault/lockvault/internal/source
            - pkg: github.com/lockvault/lockvault/internal/fetch
            - pkg: github.com/lockvault/lockvault/internal/remote
            - pkg: github.com/lockvault/lockvault/internal/cache
        node:
          files: ["!$test", *tools, &node "!**/internal/{node,devnode}/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/node
            - pkg: github.com/lockvault/lockvault/internal/devnode
        services:
          files: ["!$test", *tools, *node, &services "!**/internal/{gateway,cases,check,cleanup,enrol,metrics,quota,rebuild,reshape,status}/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/gateway
            - pkg: github.com/lockvault/lockvault/internal/cases
            - pkg: github.com/lockvault/lockvault/internal/check
            - pkg: github.com/lockvault/lockvault/internal/cleanup
            - pkg: github.com/lockvault/lockvault/internal/enrol
            - pkg: github.com/lockvault/lockvault/internal/metrics
            - pkg: github.com/lockvault/lockvault/internal/quota
            - pkg: github.com/lockvault/lockvault/internal/rebuild
            - pkg: github.com/lockvault/lockvault/internal/reshape
            - pkg: github.com/lockvault/lockvault/internal/status
        stores:
          files: ["!$test", *tools, *node, *services, &stores "!**/internal/{twin,keys,packs,index,claim,settings}/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/twin
            - pkg: github.com/lockvault/lockvault/internal/keys
            - pkg: github.com/lockvault/lockvault/internal/packs
            - pkg: github.com/lockvault/lockvault/internal/index
            - pkg: github.com/lockvault/lockvault/internal/claim
            - pkg: github.com/lockvault/lockvault/internal/settings
        machine:
          files: ["!$test", *tools, *node, *services, *stores, &machine "!**/internal/{cell,shard,peers,lsm}/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/cell
            - pkg: github.com/lockvault/lockvault/internal/shard
            - pkg: github.com/lockvault/lockvault/internal/peers
            - pkg: github.com/lockvault/lockvault/internal/lsm
            - pkg: github.com/cockroachdb/pebble
            - pkg: go.etcd.io/raft
        state:
          files: ["!$test", *tools, *node, *services, *stores, *machine, &state "!**/internal/{catalog,packdir,rsm,kv}/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/catalog
            - pkg: github.com/lockvault/lockvault/internal/packdir
            - pkg: github.com/lockvault/lockvault/internal/rsm
            - pkg: github.com/lockvault/lockvault/internal/kv
        protocol:
          files: ["!$test", *tools, *client, *node, *services, *stores, *machine, *state, &protocol "!**/internal/{api,site,wire,config,pki,receipt,health,show,units}/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/api
            - pkg: github.com/lockvault/lockvault/internal/site$
            - pkg: github.com/lockvault/lockvault/internal/wire
            - pkg: github.com/lockvault/lockvault/internal/config
            - pkg: github.com/lockvault/lockvault/internal/pki
            - pkg: github.com/lockvault/lockvault/internal/receipt
            - pkg: github.com/lockvault/lockvault/internal/health
            - pkg: github.com/lockvault/lockvault/internal/show
            - pkg: github.com/lockvault/lockvault/internal/units
        formats:
          files: ["!$test", *tools, *client, *node, *services, *stores, *machine, *state, *protocol, &formats "!**/internal/{tree,chunk,pack,refset,policy,audit}/**.go"]
          deny:
            - pkg: github.com/lockvault/lockvault/internal/tree
            - pkg: github.com/lockvault/lockvault/internal/chunk
            - pkg: github.com/lockvault/lockvault/internal/pack$
            - pkg: github.com/lockvault/lockvault/internal/refset
            - pkg: github.com/lockvault/lockvault/internal/policy
            - pkg: github.com/lockvault/lockvault/internal/audit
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
