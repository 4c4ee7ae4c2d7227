#!/usr/bin/env bash
# Usage: scripts/build-image.sh DIRECTORY ARCHITECTURE TAG OUTPUT_FILE
# Writes an OCI image archive whose only layer is DIRECTORY, which has a static /zorvane. It needs no container engine.
set -euo pipefail
root_directory=$1 architecture=$2 tag=$3 output_file=$4
layout_directory=$(mktemp -d)
trap 'rm -rf "$layout_directory"' EXIT
mkdir -p "$layout_directory/blobs/sha256"

create_archive() { tar --create --directory "$1" --sort=name --owner=0 --group=0 --numeric-owner --mode=go-w,a+rX --mtime=@0 .; }

get_digest() { sha256sum | cut -d ' ' -f 1; }

# add_blob stores its input, and prints the members of its descriptor. $1 ends the media type.
add_blob() {
  local digest
  digest=$(tee "$layout_directory/blob" | get_digest)
  printf '"mediaType":"application/vnd.oci.image.%s","digest":"sha256:%s","size":%d' "$1" "$digest" "$(wc -c <"$layout_directory/blob")"
  mv "$layout_directory/blob" "$layout_directory/blobs/sha256/$digest"
}

# The layer also has /tmp, which a backup and a restore need.
mkdir "$layout_directory/tmp"
create_archive "$root_directory" >"$layout_directory/layer.tar"
tar --append --file "$layout_directory/layer.tar" --directory "$layout_directory" --owner=0 --group=0 --numeric-owner --mode=1777 --mtime=@0 ./tmp
layer=$(gzip --no-name <"$layout_directory/layer.tar" | add_blob layer.v1.tar+gzip)
layer_digest=$(get_digest <"$layout_directory/layer.tar")
rm -r "$layout_directory"/{tmp,layer.tar}
config=$(
  printf '{"os":"linux","architecture":"%s","config":{"User":"65532:65532","Entrypoint":["/zorvane"],"Env":["PATH=/"]},"rootfs":{"type":"layers","diff_ids":["sha256:%s"]}}' \
    "$architecture" "$layer_digest" | add_blob config.v1+json
)
manifest=$(
  printf '{"schemaVersion":2,"mediaType":"application/vnd.oci.image.manifest.v1+json","config":{%s},"layers":[{%s}]}' "$config" "$layer" | add_blob manifest.v1+json
)
printf '{"schemaVersion":2,"manifests":[{%s,"annotations":{"org.opencontainers.image.ref.name":"%s"}}]}' "$manifest" "$tag" >"$layout_directory/index.json"
printf '{"imageLayoutVersion":"1.0.0"}' >"$layout_directory/oci-layout"
create_archive "$layout_directory" >"$output_file"
