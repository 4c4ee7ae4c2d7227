#!/usr/bin/env bash
# Usage: scripts/release.sh [VERSION [OS/ARCH...]]
# Builds dist/zorvane-VERSION-OS-ARCH.tar.gz for each platform, a container image NAME-image.tar for each of Linux, and dist/SHA256SUMS.
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:-$(git describe --tags --always --dirty)}
platforms=("${@:2}")
((${#platforms[@]})) || platforms=(linux/amd64 linux/arm64)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p dist

for platform in "${platforms[@]}"; do
  name=zorvane-$version-${platform/\//-}
  mkdir "$staging_directory/$name"
  # Only the second program links the S3 server and its modules.
  for program_and_tags in zorvane:production zorvane-object-store:; do
    CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -tags "${program_and_tags#*:}" \
      -ldflags "-s -w -X github.com/zorvane/zorvane/internal/platform/release.name=$version" -o "$staging_directory/$name/${program_and_tags%:*}" ./cmd/zorvane
  done
  git ls-files -z README.md CHANGELOG.md 'LICENSE*' 'NOTICE*' docs deploy | xargs -0 cp --parents --target-directory "$staging_directory/$name"
  # The licenses of the linked modules require that their text goes with the binary.
  for tags in production ''; do
    CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go list -tags "$tags" -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/zorvane
  done | LC_ALL=C sort -u | while read -r module directory; do
    find "$directory" -maxdepth 1 -type f \( -iname 'licen[sc]e*' -o -iname 'copying*' -o -iname 'notice*' \) \
      -exec install -D -m 644 -t "$staging_directory/$name/licenses/$module" {} +
  done
  tar --create --directory "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner --mode=go-w,a+rX \
    --mtime="@$(git log -1 --format=%ct)" "$name" | gzip --no-name >"dist/$name.tar.gz"
  echo "dist/$name.tar.gz"
  if [[ $platform == linux/* ]]; then
    rm -r "$staging_directory/$name"/{zorvane-object-store,docs,deploy}
    scripts/build-image.sh "$staging_directory/$name" "${platform#*/}" "$version" "dist/$name-image.tar"
    echo "dist/$name-image.tar"
  fi
done
(cd dist && sha256sum zorvane-"$version"-*.tar* >SHA256SUMS)
