#!/usr/bin/env bash
# The command line, as this federation's client.
set -euo pipefail
bundle=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
export QUORATE_HOME=${QUORATE_HOME:-$bundle/home} LC_ALL=C.UTF-8
java=${JAVA_HOME:+$JAVA_HOME/bin/}java
cli=$bundle/runtime/client/cli/target
options=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -XX:-UsePerfData
  --enable-native-access=ALL-UNNAMED -Dsun.misc.unsafe.memory.access=allow -cp "$cli/quorate-cli.jar:$cli/lib/*")

# As in a release, the first command makes an archive of parsed classes. An empty one marks a JVM that cannot.
cache=${XDG_CACHE_HOME:-${HOME:-}/.cache}/quorate
installation=$(stat -L -c '%n %Z' "$cli/quorate-cli.jar" "$(command -v "$java")" | cksum)
archive=$cache/classes-${installation%% *}.jsa
if [ ! -f "$archive" ] && mkdir -p "$cache" 2>/dev/null && [ -w "$cache" ]; then
  "$java" "${options[@]}" -XX:ArchiveClassesAtExit="$archive.$$" io.quorate.cli.ClassArchiving \
    </dev/null >/dev/null 2>&1 || { rm -f "$archive.$$"; : >"$archive.$$"; }
  mv -f "$archive.$$" "$archive" || true
fi
if [ -s "$archive" ]; then options+=(-XX:SharedArchiveFile="$archive" -Xlog:disable); fi

exec "$java" "${options[@]}" io.quorate.cli.Main "$@"
