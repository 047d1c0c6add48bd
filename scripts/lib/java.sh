# Finds and runs the JVM. Sourced by every launcher, also in the release archive.

REQUIRED_JAVA_VERSION=25
AOT_CACHE_DELAY_SECONDS=10

exit_with_error() {
  echo "nauset: $*" >&2
  exit 1
}

# Reads the JDK's release file, which is faster than starting a JVM.
is_required_jdk() {
  [[ -x $1/bin/java ]] && grep -qs "^JAVA_VERSION=\"${REQUIRED_JAVA_VERSION}[.\"]" "$1/release"
}

# Exports JAVA_HOME as the first JDK of the required version.
find_jdk() {
  local candidate
  local path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [[ -n $candidate ]] && is_required_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  exit_with_error "no JDK $REQUIRED_JAVA_VERSION found; install one (https://adoptium.net or the package" \
    "openjdk-$REQUIRED_JAVA_VERSION-jdk) and set JAVA_HOME to it"
}

# Usage: find_aot_cache LIBRARY_DIRECTORY
# Prints the path of the JVM's ahead-of-time cache, as the class AotCache computes it, or nothing if it is disabled.
find_aot_cache() {
  local directory=${NAUSET_AOT_CACHE_DIR-${XDG_CACHE_HOME:-~/.cache}/nauset} fingerprint
  [[ -n $directory ]] || return 0
  local files=("$(readlink -f "$JAVA_HOME")/lib/modules" "$1"/*.jar) hash_command=(sha256sum)
  # macOS has other options of stat, and shasum in place of sha256sum.
  command -v sha256sum >/dev/null || hash_command=(shasum -a 256)
  fingerprint=$({
    stat -L -c '%n %s %Y' "${files[@]}" 2>/dev/null || stat -L -f '%N %z %m' "${files[@]}"
    (cd "$1" && "${hash_command[@]}" nauset-*.jar | cut -c1-64)
  } | LC_ALL=C sort | "${hash_command[@]}")
  echo "$directory/${fingerprint:0:16}.aot"
}

# Usage: is_private PATH
# Succeeds if this user owns the path and no other user may write it.
is_private() {
  [[ -O $1 && $(ls -ldL -- "$1") == ?????-??-* ]]
}

# Appends options to JVM_OPTIONS that disable every garbage collector but the user's last choice, if there is one. The JVM
# refuses to start with two.
disable_other_collectors() {
  local user_options="${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-} ${NAUSET_JAVA_OPTS:-} ${_JAVA_OPTIONS:-}" collector
  [[ $user_options =~ .*-XX:\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC ]] || return 0
  for collector in Serial Parallel G1 Z Shenandoah; do
    [[ $collector == "${BASH_REMATCH[1]}" ]] || JVM_OPTIONS+=("-XX:-Use${collector}GC")
  done
}

# Usage: exec_java LIBRARY_DIRECTORY MAIN_CLASS OPTIONS_DIRECTORY [ARGUMENT...]
# The array JVM_OPTIONS holds the options that follow common.options.
exec_java() {
  local library_directory=$1 main_class=$2 options_directory=$3
  shift 3
  # In the C locale the JVM cannot open a path with a non-ASCII character.
  case ${LC_ALL:-${LC_CTYPE:-${LANG:-C}}} in C | POSIX) export LC_ALL=C.UTF-8 ;; esac
  # The AOT cache requires the jar order of its training run, and the JVM expands "lib/*" in directory order. As in
  # ValidatorJvm, the class path is not an argument, because ProcessHandle reads only 4 KiB of a command line.
  CLASSPATH=$(printf '%s\n' "$library_directory"/*.jar | LC_ALL=C sort | paste -s -d : -)
  export CLASSPATH
  disable_other_collectors
  # NAUSET_JAVA_OPTS is split at white space, without file name expansion.
  set -f
  # shellcheck disable=SC2086
  exec "$JAVA_HOME/bin/java" "@$options_directory/common.options" "${JVM_OPTIONS[@]}" ${NAUSET_JAVA_OPTS:-} \
    "$main_class" "$@"
}

# Usage: exec_nauset LIBRARY_DIRECTORY OPTIONS_DIRECTORY [ARGUMENT...]
exec_nauset() {
  local library_directory=$1 options_directory=$2 profile=command cache_file
  shift 2
  case "${1:-} ${2:-}" in
    "validator run" | "observer run") profile=validator ;;
    "submit "* | "tail "* | "inbox "* | "receipt "*) profile=stream ;;
    "gateway serve") profile=gateway ;;
    "reader serve") profile=reader ;;
    "audit "* | "export "*) profile=audit ;;
  esac
  JVM_OPTIONS=("@$options_directory/$profile.options")
  cache_file=$(find_aot_cache "$library_directory")
  if is_private "$cache_file" && is_private "${cache_file%/*}"; then
    JVM_OPTIONS+=("@$options_directory/aot.options" "-XX:AOTCache=$cache_file")
  elif [[ -n $cache_file && $profile == validator ]]; then
    # For the next start. The delay spares this start, and a validator that exits at once, the training run.
    (
      {
        sleep "$AOT_CACHE_DELAY_SECONDS"
        kill -0 $$ && NAUSET_JAVA_OPTS='' exec_nauset "$library_directory" "$options_directory" aot-cache --background
      } </dev/null >/dev/null 2>&1 &
    )
  fi
  exec_java "$library_directory" org.nauset.cli.NausetCommand "$options_directory" "$@"
}
