version: v2
# The plugins run at the versions in go.mod.
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt:
      - paths=source_relative
      - features=marshal+unmarshal+unmarshal_unsafe+size+clone
