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
            - { pkg: "github.com/lockvault/lockvault/internal/testnet", desc: "only tests import it" }
            - { pkg: "github.com/stretchr/testify", desc: "only tests import it" }
        # Each of these covers a layer and all under it, and denies the layer just above.
        below-bench:
          files: ["!$test", "**/internal/{gateway,cleanup,twin,keys,packs,claim,index,settings,cell,shard,peers,catalog,packdir,config,pki,api,site,wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/bench$" }, { pkg: "github.com/lockvault/lockvault/internal/dev$" }, { pkg: "github.com/lockvault/lockvault/internal/node$" }, { pkg: "github.com/lockvault/lockvault/client$" }]
        below-gateway:
          files: ["!$test", "**/internal/{cleanup,twin,keys,packs,claim,index,settings,cell,shard,peers,catalog,packdir,config,pki,api,site,wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/gateway$" }]
        below-cleanup:
          files: ["!$test", "**/internal/{twin,keys,packs,claim,index,settings,cell,shard,peers,catalog,packdir,config,pki,api,site,wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/cleanup$" }]
        below-twin:
          files: ["!$test", "**/internal/{keys,packs,claim,index,settings,cell,shard,peers,catalog,packdir,config,pki,api,site,wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/twin$" }]
        below-keys:
          files: ["!$test", "**/internal/{claim,index,settings,cell,shard,peers,catalog,packdir,config,pki,api,site,wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/keys$" }, { pkg: "github.com/lockvault/lockvault/internal/packs$" }]
        below-claim:
          files: ["!$test", "**/internal/{cell,shard,peers,catalog,packdir,config,pki,api,site,wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/claim$" }, { pkg: "github.com/lockvault/lockvault/internal/index$" }, { pkg: "github.com/lockvault/lockvault/internal/settings$" }]
        below-cell:
          files: ["!$test", "**/internal/{catalog,packdir,config,pki,api,site,wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/cell$" }, { pkg: "github.com/lockvault/lockvault/internal/shard$" }, { pkg: "github.com/lockvault/lockvault/internal/peers$" }]
        below-catalog:
          files: ["!$test", "**/internal/{packdir,config,pki,api,site,wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/catalog$" }]
        below-packdir:
          files: ["!$test", "**/internal/{config,pki,api,site,wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/packdir$" }]
        below-config:
          files: ["!$test", "**/internal/{api,site,wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/config$" }, { pkg: "github.com/lockvault/lockvault/internal/pki$" }]
        below-api:
          files: ["!$test", "**/internal/{wire,tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/api$" }, { pkg: "github.com/lockvault/lockvault/internal/site$" }]
        below-wire:
          files: ["!$test", "**/internal/{tree,pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/wire$" }]
        below-tree:
          files: ["!$test", "**/internal/{pack,chunk,refset,rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/tree$" }]
        below-pack:
          files: ["!$test", "**/internal/{rsm,batch,retry,kv,clock,vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/pack$" }, { pkg: "github.com/lockvault/lockvault/internal/chunk$" }, { pkg: "github.com/lockvault/lockvault/internal/refset$" }]
        below-rsm:
          files: ["!$test", "**/internal/{vault}/*.go"]
          deny: [{ pkg: "github.com/lockvault/lockvault/internal/rsm$" }, { pkg: "github.com/lockvault/lockvault/internal/batch$" }, { pkg: "github.com/lockvault/lockvault/internal/retry$" }, { pkg: "github.com/lockvault/lockvault/internal/kv$" }, { pkg: "github.com/lockvault/lockvault/internal/clock$" }]
        client:
          files: ["!$test", "**/client/*.go", "**/internal/{remote,fetch,cache,health,show,units,backup,restore}/*.go"]
          deny:
            - { pkg: "github.com/cockroachdb/pebble", desc: "a client links no server code" }
            - { pkg: "go.etcd.io/raft", desc: "a client links no server code" }
            - { pkg: "github.com/lockvault/lockvault/internal/bench$" }
            - { pkg: "github.com/lockvault/lockvault/internal/dev$" }
            - { pkg: "github.com/lockvault/lockvault/internal/node$" }
            - { pkg: "github.com/lockvault/lockvault/internal/gateway$" }
            - { pkg: "github.com/lockvault/lockvault/internal/cleanup$" }
            - { pkg: "github.com/lockvault/lockvault/internal/twin$" }
            - { pkg: "github.com/lockvault/lockvault/internal/keys$" }
            - { pkg: "github.com/lockvault/lockvault/internal/packs$" }
            - { pkg: "github.com/lockvault/lockvault/internal/claim$" }
            - { pkg: "github.com/lockvault/lockvault/internal/index$" }
            - { pkg: "github.com/lockvault/lockvault/internal/settings$" }
            - { pkg: "github.com/lockvault/lockvault/internal/cell$" }
            - { pkg: "github.com/lockvault/lockvault/internal/shard$" }
            - { pkg: "github.com/lockvault/lockvault/internal/peers$" }
            - { pkg: "github.com/lockvault/lockvault/internal/catalog$" }
            - { pkg: "github.com/lockvault/lockvault/internal/packdir$" }
            - { pkg: "github.com/lockvault/lockvault/internal/status$" }
            - { pkg: "github.com/lockvault/lockvault/internal/devnode$" }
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
