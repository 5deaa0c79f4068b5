#!/usr/bin/env bash
# Has a release write the folder that ReleasedFoldersIT opens. Run it once for each release, and
# never again: write.sh RELEASE/lumen OUT.tar.xz PLAYER...
# PLAYER... runs the sample Watch. The keys in the archive guard nothing but that folder.
set -euo pipefail
lumen=$1 out=$2 player=("${@:3}")
club=$(mktemp -d)
cd "$club"

since() { printf '%s\n' "$1" "$version" | sort --check=quiet --version-sort; }
run() { read -ra verb <<<"$1" && "$lumen" "${verb[@]}" cluster.yaml "${@:2}"; }
watch() { "${player[@]}" "$(run ticket "$1" "$2")" "wss://$site" keys/public/ca.pem; }

version=$("$lumen" --version | cut -d' ' -f3)
"$lumen" init . --sites 1 --byte-scale 0.002 --port "21${version//./}"
site=$(sed -n 's/.*viewer_address: "\?\([^" ]*\).*/\1/p' cluster.yaml | tail -1)
sed -i 's/^\( *\)link_mbps: .*/&\n\1cache_memory_mb: 64/' cluster.yaml
run publish encore --seconds 2 >encore.id
run publish gone --seconds 2 --seed 2 >gone.id
"$lumen" up cluster.yaml >up.log 2>&1 &
up=$!
trap 'kill $up 2>/dev/null || true' EXIT
until grep -q "nodes are ready" up.log; do sleep 1; done

watch encore ann
watch encore bob
watch gone ann
mkdir tickets
run ticket encore cat --life-s 86400 >tickets/plays-cat
if since 0.4.0; then
  run "traces backup" --out backup
  run ticket encore dan --opens "$(date -Iseconds -d '30 minutes')" --life-s 86400 >tickets/plays-dan
  run ticket encore eve --life-s 86400 >tickets/refused-eve
  run revoke --viewer eve
  run ticket encore eve --life-s 86400 >tickets/plays-eve
  run ticket gone fay --life-s 86400 >tickets/refused-fay
  run "traces delete" --show gone
  run unpublish gone
fi
run "traces delete" --viewer bob
if since 0.6.0; then
  run "showing schedule" encore --name gala --at "$(date -Iseconds -d '2 days')"
  # Only the log has this edit.
  sed 's/^\( *\)link_mbps: .*/&\n\1max_guests: 77/' cluster.yaml >edit.yaml
  "$lumen" map apply edit.yaml
fi
run warm encore
sleep 10
run "traces export" --out export
! since 0.4.0 || run viewings --viewer ann --json >viewings.json
date +%s >written
kill $up
wait $up || true

# A store makes its reserve of disk space again, and RocksDB needs no diary.
find . \( -size +2M -o -name 'LOG' -o -name 'LOG.old.*' -o -name up.log -o -name '*edit.yaml*' \) -type f -print -delete
tar --create --xz --sparse --owner=0 --group=0 --numeric-owner --file "$out" .
rm -r "$club"
