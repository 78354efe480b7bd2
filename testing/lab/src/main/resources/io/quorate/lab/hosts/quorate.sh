#!/usr/bin/env bash
# The command line, as this federation's client.
set -euo pipefail
bundle=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
export QUORATE_HOME=${QUORATE_HOME:-$bundle/home} LC_ALL=C.UTF-8
built=$bundle/runtime/client/cli/target
java=("${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -XX:-UsePerfData
  --enable-native-access=ALL-UNNAMED -Dsun.misc.unsafe.memory.access=allow -cp "$built/quorate-cli.jar:$built/lib/*")

# As a release's does, the first command on a machine makes an archive of classes, which takes some seconds.
cache=${XDG_CACHE_HOME:-${HOME:-}/.cache}/quorate
installation=$(stat -L -c '%n %Y' "$built/quorate-cli.jar" "$(command -v "${java[0]}")" | cksum)
archive=$cache/classes-${installation%% *}.jsa
if [ ! -f "$archive" ] && mkdir -p "$cache" 2>/dev/null && [ -w "$cache" ]; then
  "${java[@]}" -XX:ArchiveClassesAtExit="$archive.$$" io.quorate.cli.ClassArchiving </dev/null >/dev/null 2>&1 || : >"$archive.$$"
  mv -f "$archive.$$" "$archive" || true
fi
if [ -s "$archive" ]; then java+=(-XX:SharedArchiveFile="$archive" -Xlog:disable); fi

exec "${java[@]}" io.quorate.cli.Main "$@"
