version: "2"
run:
  build-tags: [failpoints]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, gocritic, misspell, nilerr, revive, unconvert, usestdlibvars]
  exclusions:
    presets: [std-error-handling]
    paths: [journal]
formatters:
  enable: [gofmt, goimports]
