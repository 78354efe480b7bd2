#!/usr/bin/env bash
# Runs this machine's share of the federation. See docs/internals/separate-machines.md, or --help.
set -euo pipefail
bundle=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
case ${1:-} in
  generate | adopt | answer) options=(-XX:+UseParallelGC) ;;
  *) options=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1) ;;
esac
export LC_ALL=C.UTF-8
exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" "${options[@]}" -XX:-UsePerfData -Dquorate.bundle="$bundle" \
  --enable-native-access=ALL-UNNAMED -Dsun.misc.unsafe.memory.access=allow \
  -cp "$bundle/runtime/testing/lab/target/quorate-lab.jar:$bundle/runtime/testing/lab/target/lib/*" io.quorate.lab.Main "$@"
